# A restart after an unsaved revocation ran that user's job

**Found by** a model that read what [the spare files](a-restart-forgets-a-revocation-on-a-full-disk.md) had left.

**How it showed.** A worker lacked its mirrors, and had a full disk and no spare file. It obeyed a revocation until a restart, and then ran that user's reagent.

**Cause.** Nothing on the disk said that a command was missing.

**Fix.** A full disk can still delete. The worker keeps an empty file, `unconfirmed/all-saved`, and deletes it when it cannot save a command. A start that misses it
pauses the worker and says why. A plain `worker resume` does not end that pause. The file returns once each such command, or the pause, is confirmed.

**Not chosen.** A file to delete for each user, which would not cover pauses or cancels. A note in memory, which a reboot loses.

**Cost.** Two empty files. If the disk has no room even for one when the command is confirmed, the next start pauses without need.

**Test.** `testing/regressions/limits/a-restart-after-an-unsaved-revocation-runs-its-job.py`. It removes the spare files, and no file system that copies on write was tried.
