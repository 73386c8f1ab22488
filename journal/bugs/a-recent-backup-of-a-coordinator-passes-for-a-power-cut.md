# A recent backup of a coordinator passed for a power cut

**Found by** a model that read what [an earlier fix](a-rebuilt-coordinator-trusted-its-mirrors.md) had left.

**How it showed.** The host's folder was put back from a backup of its last term, after a reboot, and its mirror hid what came since. A key that another worker had spent ran again.

**Cause.** The journal alone cannot tell that from a power cut, so no census began.

**Fix.** The worker's journal has an `origin`, as a mirror's store does: a file that names its own inode and time of birth. The host makes it anew whenever a change of its book
is committed, so even a backup that is written into the same files does not fit. A start that finds a copy begins a census. Three hosts need none, since their pins vouch for the log.

**Not chosen.** The folder's own inode, which a restore in place keeps. Treating every worker's copied folder as a disk that went back, which would make each move wait for all three mirrors.

**Cost.** Two syncs off the worker's thread, ten times a second at most, while keys are given out. After the host's folder is restored or copied, reagents wait for every worker.
`fleet/key-runs-twice-after-the-coordinator-changes.py` had expected no such wait, and now demands it.

**What remains.** No answer waits for the renewal. So a restore in place goes unseen if the host crashed within about 0.1 s of the only keys since the backup, or if its disk was too full to renew the file.
A snapshot keeps inodes, and is [a limit](../the-limits.md).

**Tests.** `testing/regressions/fleet/a-recent-backup-of-a-coordinator-passes-for-a-power-cut.py`, and the mutant `a-recent-backup-passes-for-a-power-cut`.
