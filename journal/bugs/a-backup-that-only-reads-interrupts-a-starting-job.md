# A backup that only read interrupted a starting job

**Found by** a model that tested the operator's tools.

**How it showed.** A job without `require_key` was `interrupted` if, in its first 500 ms, a backup reset a parent folder's access time and made a file above that.

**Cause.** Folders' times cannot tell that from a rename that was undone.

**Fix.** A runner's shims share one fanotify group, which watches the folders above their slots. Nobody reads it. While it is empty, no folder
that it watches was renamed, whatever their times suggest. It only ever overrules an alarm, and a shim without it goes by the times.

**What was weighed.** An inotify instance for each short job would slow sweeps. One for each shim, or even each worker, would take those that
[reagents need](a-backup-that-only-reads-passes-for-a-move-of-the-run-folder.md). Demanding equal times would miss real moves.

**Cost.** One of the account's fanotify groups for each worker. As inotify does, it misses a rename by another client of a share.

**Without fanotify,** as for ordinary accounts before Linux 5.13, in containers and on some file systems, the alarm remained. There the shims now share one inotify
instance in the same way. An account that has only used up its groups gets none, since that many workers would take every instance.

**After a true rename** the group vouches for nothing, so each shim that has lived through one makes a group of its own before its next job. It looks ten times a second at most.

**Still open** beyond those groups, and for a folder that the account cannot list, as `runner/a-backup-interrupts-a-job-under-a-folder-that-cannot-be-listed.py` shows.
A watch of the folder above that one would see its rename. But it would see the backup's own renames there too, so somebody would have to read the events.

**Tests.** `testing/regressions/limits/a-backup-that-only-reads-interrupts-a-starting-job.py` and
`testing/regressions/runner/a-backup-interrupts-a-starting-job-without-fanotify.py`.
