# `stop --kill` lost the logs that a full disk had refused

**Found by** a model that listed the known bugs.

**How it showed.** A task printed 17,000 lines on a full disk. After `worker stop --kill` they were nowhere.

**Cause.** Those bytes were in the shim's memory and pipes, and the command killed every shim.

**Fix.** A shim shows by a second lock, which takes no room, that it holds such output. The command then kills only its task, and sends it
SIGTERM, so that the job ends `interrupted`. The shim saves the logs once there is room, and the next worker delivers them.

**Cost.** Such a shim outlives the command, which warns of it. A reboot still loses the bytes. Room that is reserved with `fallocate` would
not cover what lies in the pipes, and does not hold on disks that copy on write.

**Test.** `testing/regressions/limits/a-kill-on-a-full-disk-loses-a-jobs-logs.py`.
