# Repeating a keyed command seals its input a second time, so it cannot resume an upload or collect a left job in a home with room for one copy

**Open.** Found by a model that tested the real programs. `testing/regressions/client/repeating-a-broken-upload-needs-its-room-twice.py` shows it.

A home's disk has 30 MiB, and the input 18. `run … --key K` is cut short during its upload, or `submit --leave` has left the job. The same command
with the same key, which the guide advises, exits with 1: `spool/….part: No space left on device`. It says nothing of the request, which may
still run or has run. `wait w/K` does resume it. Both cases fail 3 of 3. With 60 MiB they pass 2 of 2. Inputs may have 20 GiB, and homes have quotas.

**Cause.** `draft` (crates/client/src/client/submit.rs) seals the inputs before `plan` finds the pending request. `take_spare` (spool.rs) reuses only
the spools of *expired* requests, so the needed spool and the new one lie side by side. By reading, sheets and Python do the same, and the repeat of
a finished job also needs room for a copy that it throws away.

**Lead.** If the home has a request with that key, hash first (`packing::contents`), and seal only if the plan makes a new request.
