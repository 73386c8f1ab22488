# A second `recover` called the run that the first had taken over lost

**Found by** a model that tested the runner's fixes.

**How it showed.** A worker was rebuilt in one place, and then in another. A finished reagent was signed `interrupted`, with no files. They lay in the first folder.

**Cause.** The first recovery moved the former run folder's output into its own, and ended before that was stored. The journal still named the folder that it had emptied.

**Fix.** A recovery that has emptied the former run folder marks its own, and journals that in its place. Any other still
[leaves the record alone](recover-by-root-elsewhere-forgets-the-run-folder-of-a-finished-run.md).

**What was weighed.** Copying needs the room twice, and waiting until all is stored would hang a recovery whose mirrors are full.

**Cost.** None.

That left the output in a folder that could be renamed or deleted, so a recovery now
[empties nothing](a-second-recover-in-the-place-of-a-renamed-first-calls-a-run-lost.md).

**Test.** `testing/regressions/runner/a-second-recover-calls-the-run-that-the-first-took-over-lost.py`.
