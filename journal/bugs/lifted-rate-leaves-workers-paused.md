# A rate that is raised leaves connections paused

**Found by** a model that tested the relay.

**How it shows.** 90 s after `--rate 50` was corrected to `50MiB`, a job was still `pending`.

**Cause.** A connection's pause is worked out again only at its next message, which is not read.

**Fix.** At each change of the rules, no pause may outlast what its institute still owes, which a new rate forgives.

**Test.** `testing/regressions/relay/lifted-rate-leaves-workers-paused.py`.
