# A tree of 18,000 folders blinded the shim

**Found by** a model that read the code, and then showed it on the real programs.

**How it showed.** A job succeeded with a line missing after a restore, and its shim was busy for as long as the job ran.

**Cause.** Each watch that the shim removes is an inotify event, so its walk of a large tree overflowed the queue. It answered an overflow with
another walk, and judged nothing meanwhile. A task that overflowed the queue by itself blinded it as well, and a rename of a folder above could be among the lost events.

**Fix.** The shim reads the queue after each removal. After an overflow it polls its watched folders once, for the files that have changed since its last whole look, and
judges those as polled files. It keeps what it knew of every file that was at rest. Renames are then judged as in a job without inotify.

**Cost.** While a task keeps overflowing the queue, the shim spends up to about a tenth of its time listing folders.

**Limit.** As for any polled file, a restore among the lost events is seen only if the file gets shorter, or its later version was dated.

**Tests.** `a-tree-of-18000-folders-blinds-the-shim-for-good.py` and `a-restore-among-lost-events-goes-unseen.py` in `testing/regressions/runner`,
and a story for the mutant `gap-forgets-a-version-at-rest`.
