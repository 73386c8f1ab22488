# After `rotate-key`, nothing can be collected from a fleet's worker that is off

**Open, and not attempted.** **Found by** a model that tested the operator's tools. 0.3.0 has it too.

**How it shows.** A result waits on the mirrors, and its user changes keys. `fetch` then waits until the worker has run again.
Nothing is lost.

**Cause.** Deposits and the mirrors' policy name the old key, and only the worker makes them again.

**What a fix takes.** The client would collect as two identities at once, which its links, sessions and downloads do not allow
for. Refusing to rotate would delay the answer to a theft. For now, the command names each such worker, and says so.

**Test.** `testing/regressions/fleet/new-key-cannot-collect-while-a-fleets-worker-is-off.py` is expected to fail.
