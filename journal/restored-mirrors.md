# A mirror that can tell that it was restored

**Problem.** A restored mirror voted as if it had only lagged. Restore the worker too, with the one mirror that saw a job
down, and the job ran again. A site that goes back to last night's backup does just that.

[An earlier entry](terms-and-members.md#two-old-disks) rejected inodes, because they miss some restores and would discard sound
stores. Nothing needs to be discarded: the mirror only warns, and a false alarm makes a start wait for every member.

## The rule

The searches restore the worker and one mirror of three.

| Rule | Result | States |
|---|---|---|
| A start takes the restored mirror's vote like any other | Starts twice | 52,800 |
| The mirror warns until its first append | Starts twice: a partial refill ends the warning | 52,838 |
| It warns until a leader says that it is level, and a start that hears it needs every member | Holds | 52,117 |
| The same, but the original worker runs on beside its copy | Starts twice | 460,857 |

Closing the last row would mean that a running leader does not count a restored mirror until every member has answered. A
worker with an intact disk would then stall whenever one node is down while another moves to a larger disk. It was
[built later](snapshots.md).

## How it tells

| Mark | Verdict |
|---|---|
| The device number | It can change with a reboot. Not used |
| The change time | `chown` and relabelling alter it, on every node at once. Not used |
| The folder's inode and birth time | A restore into the existing folder keeps both |
| A file that names its own inode and birth time, and is made anew as the store changes | Built. Old contents do not fit the present file, even when written in place |

The file holds a random number for each restore, and the store records for each worker which number it has made good. So a start
on a full disk need write nothing, and a held-back call cannot end the warning of a later restore. A snapshot of a volume
takes [other means](snapshots.md).
