# `fleet cancel` misses a left job whose user had extended it

**Found by** a model that tested the core and its clocks.

**How it showed.** The order named the ID that the user was first given. The worker returned after that request's deadline, and ran the second.

**Cause.** Only the user's home knew that the two belong together. The worker cannot work it out, since the mirrors drop the first when it expires.

**Fix.** A left request comes with a wish that names each pending one that it extends. If the fleet has cancelled one of those, the wish acts as a cancel.

**A second round.** An order that came after the worker had accepted the second request still missed it, since the wish was gone by then. A fleet's worker now records the wish, with its user's name, for as long as it has the job. It counts only for a job of that name.

**Cost.** A new kind of wish, which earlier workers skip and earlier clients do not send, and a record of about 80 bytes for each.

**Tests.** `testing/regressions/fleet/a-fleets-cancel-misses-a-left-job-that-was-extended.py`, and the story `a_cancel_from_afar_reaches_an_accepted_extension_but_no_job_of_another_user`, with a mutant.
