# A backup's result filled the holes that a task had made

**Found by** a model that reviewed [the fix before it](a-backups-blob-overwrites-the-real-output.md).

**How it showed.** A task punched out or truncated a file after a backup. The backup stood in for a moment, and began to store an `interrupted` result.
When the real disk returned, that file got its old bytes back.

**Cause.** A trusted folder's holes were always filled, since a power cut could have made them.

**Fix.** The folder of an interrupted job is synced before its blob is recorded, so no power cut does that. In a folder that has released nothing, a hole or a
missing end is then as much the task's as any byte. Such a folder is compared with the whole blob before anything is sealed, so only the blob's own folder
gets a hollow mark. One with a mark still has all its holes filled, since a backup can copy the mark before the files.

A folder that differs used to drop the blob at once. It now waits for a silent mirror that may have the rest, as a folder that has changed always did.
Otherwise the stricter comparison would have dropped whole results that only a backup's folder differs from.

**Not chosen.** Going by the files' times: a listing has none, and a restore need not keep them. A note in the folder that names its blob: it would change
the fingerprint by which a recovery compares two copies.

**Cost.** One sync of the disk for each interrupted job whose result is a blob, and one more read of it after a restart in its upload. If the real disk is lost
in that upload and a backup takes its place, the result is the backup's folder as it is. The part that had reached the mirrors no longer extends its files.

**Tests.** `testing/regressions/results/a-backups-blob-fills-the-holes-that-a-task-made.py`, `a_trusted_folder_keeps_the_zeros_the_holes_and_the_end_that_its_task_made`,
and the mutants `trusted-folder-is-not-synced` and `another-folders-blob-is-given-up-at-once`.
