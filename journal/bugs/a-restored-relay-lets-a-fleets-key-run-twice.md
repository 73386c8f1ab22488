# A fleet's key ran twice after most of the relay was restored

**Found by** a model that reviewed the fixes to mirrors and fleets.

**How it showed.** A key ran on one worker, which went off. The relay's only node, or every node, went back to a snapshot
and rebooted. A second worker ran the key with no pause. So did one with its own mirror after a plain copy was restored.

**Cause.** A rebooted mirror is only [unproven](../snapshots.md), and workers ignored their own evidence that it had gone
back. And a mirror told only its members of a restore.

**What failed.** Workers paused on any sign that their mirrors had gone back, and [waited for each other](../generations.md)
after every reboot. That missed a snapshot from before the first worker's ticket, since nobody who was left knew of that worker.

**Fix.** The keys are on the disk of [the coordinator's host](../coordinator.md), which no snapshot of the relay takes back.

**Tests.** `a_key_outlasts_snapshots_of_every_node…` in the simulator. In `testing/regressions/fleet/`:
`key-runs-twice-after-the-sole-nodes-snapshot-and-reboot.py`, `key-runs-twice-on-own-mirrors-after-the-relay-is-restored.py`,
`idle-worker-runs-a-key-after-the-sole-nodes-snapshot.py` and `snapshot-from-before-an-enrolment-lets-a-key-run-twice.py`.
`reboot-of-the-only-node-pauses-reagents.py` and `power-cut-pauses-every-fleet.py` show that a reboot now pauses nothing.
