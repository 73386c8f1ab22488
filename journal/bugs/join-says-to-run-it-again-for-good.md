# `join` said to run it again for good

**Found by** a model that played a facility.

**How it showed.** An identity that was in the fleet under another name was told that another change had come first.

**Cause.** `Replica::outcome` did not ask `judge`, which alone finds that.

**Fix.** It does, and the refusal says what to do.

**Test.** `testing/regressions/facility/join-says-to-run-it-again-for-good.py`.

**Cost.** None known.
