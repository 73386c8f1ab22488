# A backup's result was written over the real output

**Found by** the simulator, at the seed 30010682. A model traced it, and showed it on the real programs.

**How it showed.** A backup stood in for a worker for a moment, and began to store an `interrupted` result from its own, older copy of a
job's folder. When the real disk returned, 23 of the run's 64 MiB became zeros. It takes a file that is written in place.

**Cause.** The real disk took that blob for its own. It made holes for the pieces that it fetched, and wrote them over its files when the rest
did not match. Neither step compared the bytes.

**Fix.** For an `interrupted` blob that an earlier start made, the folder is trusted. If it has other data than the blob, it gets back only what it
has released, and a new blob is made of it. Writing back makes that comparison itself, since a cancel reaches it without opening the blob, and
pieces can arrive from the mirrors after the opening.

At first any zero in the folder passed for a hole, so the backup was still written over zeros that the task had written. Now only a true hole does.

A true hole could be the task's too, which took [another fix](a-backups-blob-fills-the-holes-that-a-task-made.md).

**Cost.** After a restart in the upload of an `interrupted` result, the part that was sealed is read once more.

**Tests.** `testing/regressions/results/a-backups-blob-overwrites-the-real-output.py`, `a_trusted_folder_gets_back_what_it_released_and_keeps_its_other_data`,
and a story for the mutant `backups-blob-is-trusted`.
