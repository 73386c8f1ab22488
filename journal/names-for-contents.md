# A segment is named for its content

## The problem
[Each writer has its own files](copies-of-a-home.md), but a segment grew under one name. A tool that copies a home picks between two files of one name
by their times, and `rsync -u` compares whole seconds. [Hard links](bugs/rsync-takes-back-a-homes-last-second.md) kept the longer file for a while.
Testers then [lost jobs](bugs/rsync-before-a-sheet-takes-its-jobs-out-of-the-home.md) once a link was dropped, had `cp`
[empty a segment through its link](bugs/copying-newer-files-empties-a-segment-on-both-machines.md), and found that the links
[stop a home on SMB](bugs/a-home-on-an-smb-share-cannot-be-used.md).

## Options
| Option | Outcome |
|---|---|
| An empty file whose name promises the length | Built earlier, and set aside. It notices the loss, but does not prevent it. |
| Rename only when a segment is closed | Not built. The live segment stays exposed. |
| A new file for each sync | Not built. Two-way rsync brings back every file that packing deletes, so there would be one for each submission. |
| Rename at each sync, to `SEGMENT@LENGTH-CRC` | Built. |

Any file with such a name has all the records that were acted on, so it does not matter which a tool keeps. Only unsynced statements may differ, and
workers repeat those. A result that is handed over is synced, since they do so for only a week. An earlier name that comes back is deleted, once its checksum matches the start of the longer file. If it does not match, a
clone has written it, and it is read as one more segment. So cloned machines, and plain `rsync -a`, no longer lose requests either.

The rest of the outbox still knows a segment by its number and writer, and `outbox/files.rs` finds its file. Files of earlier versions keep their names.
Their writers are named by other bytes of the same digest, so none is ever appended to again.

## Details that needed care
- A tool can replace the file during a turn, and Windows or a share may refuse to rename it. The open file is then copied to the new name.
- A tool that writes in place can take back the unsynced tail under an open client. It keeps that tail in memory, checks it at each turn, and
  [saves it again](bugs/an-open-client-drops-the-guard-of-a-job-whose-end-was-taken-back.md). Syncing every statement would also do, at three flushes for each.
- An abridged segment keeps its name, and its header says that it is rightly shorter. Any other file that is shorter than its name is damaged.
- A missing file needs evidence that is younger than itself, since a purge of old files would take a marker too. So manifests carry it. Going by
  every machine's manifest would refuse work whenever a manifest arrives before its segment, so that is done only for segments that no longer have a copy,
  and by a writer that has no manifest of its own.

## What went wrong
- A tool lists a folder before it copies, so a rename made it [miss the whole segment](bugs/a-copy-of-a-busy-home-lacks-its-whole-live-segment.md), older jobs
  and all. Each writer's last two segments now also have a plain copy in `copies`, under a name that stays. It is no hard link, so nothing that is done to it harms the segment.
- Under Wine, every command failed after the first rename, while the code asked the open file whether it was the one at the new path. Each turn now opens the
  segment anew, and compares bytes instead.

## Cost
Each synced write takes a rename and a third flush. It also changes the folder's stamp, so the next turn lists the folder and looks at each segment's end.
A copy on which no command ever runs keeps one earlier name for each synchronisation that found a change, and a two-way tool brings those back each time.

## What it cannot do
- A tool that deletes what the other side lacks, such as `rsync --delete`, restores a backup. Only [an attribute of the folder](bugs/rsync-with-delete-runs-a-keyless-row-again.md) tells of the newer files.
- A tool that runs while two whole segments fill can still miss one. The other machine then makes no request until the next run.
- NFS and SMB were only imitated.
