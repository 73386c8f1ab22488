# A cut-off worker runs a job that its copy has run

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** A worker was cut off and recovered elsewhere, and the copy ran a key on two mirrors. One of those was
restored while the other was down, or both lost their disks. The original came back, and ran the key again.

**Cause.** The original never stopped leading. A running leader counted a restored mirror at once, and [goes on after a
lost majority](../rebuilt-relay.md) unless it was paused.

**Fix.** It [hears every member](../snapshots.md) before it counts a mirror that is known to be restored. One that has only
rebooted counts at once, but no `require_key` job starts until every member has been heard. After a lost or restored
majority nobody is left to ask, so those tasks pause for the owner, whether or not the worker has restarted.

Stopping every commit after a reboot was tried earlier, and stalled ordinary outages.

**Cost.** Reagents wait when one node reboots while another is down, and after a relay is rebuilt or a sole mirror's folder
is copied. Other tasks go on, and can still run on both copies.

**Tests.** `a_reagent_waits_for_the_node…` and `a_worker_that_outlives_its_mirrors…` in the simulator, with their mutants.
In `testing/regressions/core/`: `two-copies-and-a-restored-mirror-run-a-job-twice.py`,
`two-copies-and-a-restored-rebooted-mirror-run-a-job-twice.py` and `two-copies-and-a-lost-majority-run-a-job-twice.py`.
