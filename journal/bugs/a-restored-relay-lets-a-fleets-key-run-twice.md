# A fleet's key ran twice after most of the relay was restored

**Found by** a model that reviewed the fixes to mirrors and fleets.

**How it showed.** A key ran on one worker, which went off. The relay's only node, or every node, went back to a snapshot
and rebooted. A second worker ran the key with no pause. So did one with its own mirror after a plain copy was restored.

**Cause.** A rebooted mirror is only [unproven](../snapshots.md), and workers ignored their own evidence that it had gone
back. And a mirror told only its members of a restore.

**Fix.** Each of these now [pauses reagents](a-lost-or-hidden-claim-lets-a-key-run-twice.md) for the owner:
- Most members come back from a reboot with less of the journal than they had confirmed. It counts even if the first has
  been brought level before the second returns.
- The mirrors lack one of the worker's newest claims. It looks whenever it connects or a node returns, and starts no
  reagent until it knows.
- Most of the relay's mirrors report a new restore in their answers about claims. Only a worker whose members are not
  those mirrors keeps these numbers. After one has changed, its reagents wait until every mirror has answered.

**Fixed for a second worker that had recorded nothing since the snapshot.** It cannot tell that from a power cut, so after
either it [waits for the other workers](../generations.md), or for its owner.

**Open if the snapshot is older than the first worker's ticket,** and the second has not read the roster since. The developer
of that fix found this. Each party that is left sees the reboot of a fleet in which that worker never existed. A reviewer
showed a fix, which was not reached: a new worker starts no reagent until each older one has signed that it knows of it.

**Tests.** `a_worker_sees_that_rebooted_mirrors…`, `a_worker_that_misses_its_own_claim…` and
`a_worker_notices_restored_nodes…` in the simulator, with their mutants. In `testing/regressions/fleet/`:
`key-runs-twice-after-the-sole-nodes-snapshot-and-reboot.py` and `key-runs-twice-on-own-mirrors-after-the-relay-is-restored.py`.
For the idle worker, `an_idle_worker_waits…` and `only_a_reboot_of_most_nodes…` with their mutants,
`idle-worker-runs-a-key-after-the-sole-nodes-snapshot.py` and `reboot-of-the-only-node-needs-an-owner-only-for-an-absent-worker.py`.
`snapshot-from-before-an-enrolment-lets-a-key-run-twice.py` is expected to fail.
