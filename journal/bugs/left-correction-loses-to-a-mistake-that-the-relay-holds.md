# A left correction loses to a mistake that the relay still holds

**Found by** a model that tested the clients.

**How it shows.** A `run` with a wrong value is given up while the worker is off, and the corrected job is left. If the
worker returns within 30 s, the wrong one runs. The correction had exited with 0.

**Cause.** The relay holds the first request for that long, and giving up withdraws nothing. `ahead_of` counts only
requests that are accepted or left.

**Fix.** Open, and not tried. Counting every pending request would refuse each correction until the mistake's `--ttl` is
over, since a cancel spends the key. The home would have to save when it last sent each request.

**Test.** `testing/regressions/client/left-correction-loses-to-a-mistake-that-the-relay-holds.py`, expected to fail.
