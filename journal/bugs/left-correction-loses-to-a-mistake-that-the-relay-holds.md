# A left correction loses to a mistake that the relay still holds

**Found by** a model that tested the clients.

**How it shows.** A `run` with a wrong value is given up while the worker is off, and the corrected job is left. If the
worker returns within 30 s, the wrong one runs. The correction had exited with 0.

**Cause.** The relay holds the first request for that long, and giving up withdraws nothing. `ahead_of` counts only
requests that are accepted or left.

**Fix.** Every pending request counts, until its deadline. No shorter wait is sound, since the relay can hold a request for as long as it likes.
The cost is that a correction must wait for the worker, or for the end of the mistake's `--ttl`.

**Test.** `testing/regressions/client/left-correction-loses-to-a-mistake-that-the-relay-holds.py`.
