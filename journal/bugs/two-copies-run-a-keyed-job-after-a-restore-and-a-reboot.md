# Two copies ran a keyed job after a restore and a reboot

- **Found by.** A model that [tried to refute the limits](../the-limits.md).
- **How it showed.** A worker was cut off, and its copy ran a job with a key, of a task without `require_key`. One of the two nodes that knew of it stayed down, and the other rebooted on a
  snapshot. The original returned, and ran that key again.
- **Cause.** A running worker [held only reagents](a-cut-off-original-runs-its-copys-job-again.md) until it had heard every mirror. Only one that restarted held every job with a key.
- **Fix.** The gate holds every job with a key, at each of its three steps. The last matters because the replies that commit a start can be the first to tell of the reboot.
- **Cost.** While a node is down and another has rebooted, keyed analyses wait as reagents do, and so do the same user's later jobs of those tasks. The node's return or the host's `vouch` ends that.
- **What is left.** A job without a key can still run on both. The original also still accepts requests, so one that its copy had accepted can get a second receipt.
- **Tests.** `testing/regressions/core/two-copies-run-a-keyed-job-after-a-restore-and-a-reboot.py`, the story `a_key_that_a_clone_ran_waits_behind_a_restore_with_a_reboot`, and the mutant `keyed-job-starts-on-a-rebooted-mirror`.
