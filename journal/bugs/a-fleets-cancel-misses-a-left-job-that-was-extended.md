# `fleet cancel` misses a left job whose user had extended it

**Found by** a model that tested the core and its clocks.

**How it showed.** The order named the ID that the user was first given. The worker returned after that request's deadline, and ran the second.

**Cause.** Only the user's home knew that the two belong together. The worker cannot work it out, since the mirrors drop the first when it expires.

**Fix.** A left request comes with a wish that names each pending one that it extends. If the fleet has cancelled one of those, the wish acts as a cancel.

**Cost.** A new kind of wish, which earlier workers skip and earlier clients do not send. An order that reaches the worker only after it has accepted the second request still needs that one's ID.

**Test.** `testing/regressions/fleet/a-fleets-cancel-misses-a-left-job-that-was-extended.py`.
