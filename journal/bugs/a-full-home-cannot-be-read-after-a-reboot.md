# After a reboot, a home on a full disk cannot run `jobs`, `status`, `proof` or even `fetch` to another disk, all of which work without the reboot

**Open.** Found by a model that tested the real programs. `testing/regressions/known/a-full-home-cannot-be-read-after-a-reboot.py` shows it.

**What a user does.** A laptop's disk fills after a job has ended, and its user reboots. She asks about the job, and tries to save its result on another disk.

**What they see.** All four commands fail with "No space left on device (os error 28) at path …/outbox/.tmp…".
It is not only the first command after a boot, as listed, but every one until there is room. Nothing is lost.

**How often.** 3 of 3. With the same full disk and the same boot ID (the control), all four succeed, 2 of 2.

**The cause.** Each boot is a new writer of the outbox, and opening the home makes that writer's files, even for a command that only reads (crates/client/src/outbox).

**A lead for the fix.** Make them at the first write, and let a command that only reads go on without them.
