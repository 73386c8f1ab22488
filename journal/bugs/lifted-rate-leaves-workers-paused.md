# A rate that is raised leaves connections paused (open)

**Found by** a model that tested the relay.

**How it shows.** 90 s after `--rate 50` was corrected to `50MiB`, a job was still `pending`.

**Cause.** A connection's pause is worked out again only at its next message, which is not read.

**Open.** No fix has been tried. A change of rate should clear those pauses. The script passed in one run of three
builds, for a reason that was not traced.

**Test.** `testing/regressions/relay/lifted-rate-leaves-workers-paused.py`, which is expected to fail.
