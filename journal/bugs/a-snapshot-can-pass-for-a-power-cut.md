# A snapshot can pass for a power cut, or for nothing at all

**Found by** the model that fixed [rolled-back mirrors](a-rolled-back-mirror-voted.md), and reproduced on real processes
by another.

**How it shows.** A key ran twice after a worker and its only mirror went back to snapshots and rebooted; after a node
went back with its memory while another was down; and when a cut-off original met a restored, rebooted mirror. With the
worker off and another node down, such a mirror also served a revoked user.

**Cause.** Only [a memo in memory](../snapshots.md) shows that a disk went back. A reboot blanks it, and a snapshot with
memory takes it along. A running worker and a read both count a mirror that has no memo.

**Open.** In the first two cases every party sees what it sees after a power cut or a pause. The other two can be
closed, at the price of a stall whenever one node reboots while another is down.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `core/worker-and-its-only-mirror-restored-and-rebooted-run-a-job-twice.py`
- `fleet/node-restored-with-its-memory-lets-a-key-run-twice.py`
- `core/two-copies-and-a-restored-rebooted-mirror-run-a-job-twice.py`
- `core/restored-rebooted-mirror-serves-a-revoked-user.py`
