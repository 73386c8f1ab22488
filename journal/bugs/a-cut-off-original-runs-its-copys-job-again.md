# A cut-off worker runs a job that its copy has run

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** A worker was cut off and recovered elsewhere, and the copy ran a key on two mirrors. One of those was
restored while the other was down, or both lost their disks. The original came back, and ran the key again.

**Cause.** The original never stopped leading. A running leader [counts a restored mirror](../restored-mirrors.md) at
once, and [goes on after a lost majority](../rebuilt-relay.md) unless it was paused.

**Open. A lead.** A leader that has been out of touch with its quorum could act as a starting worker does: count a
restored mirror only once every member has answered, and wait for its owner after a lost majority. It would stall in
some cases where it now goes on.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `core/two-copies-and-a-restored-mirror-run-a-job-twice.py`
- `core/two-copies-and-a-lost-majority-run-a-job-twice.py`
