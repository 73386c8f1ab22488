# A cut-off worker runs a job that its copy has run

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** A worker was cut off and recovered elsewhere, and the copy ran a key on two mirrors. One of those was
restored while the other was down, or both lost their disks. The original came back, and ran the key again.

**Cause.** The original never stopped leading. A running leader counted a restored mirror at once, and [goes on after a
lost majority](../rebuilt-relay.md) unless it was paused.

**Fixed in part.** It now [hears every member](../snapshots.md) before it counts a mirror that is known to be restored,
so `core/two-copies-and-a-restored-mirror-run-a-job-twice.py` holds. A snapshot that is restored with a reboot is not
known to be.

**Open. A lead.** A leader that has been out of touch with its quorum could act as a starting worker does: count a
rebooted mirror only once every member has answered, and wait for its owner after a lost majority. It would stall in
some cases where it now goes on.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `core/two-copies-and-a-restored-rebooted-mirror-run-a-job-twice.py`
- `core/two-copies-and-a-lost-majority-run-a-job-twice.py`
