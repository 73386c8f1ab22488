# A worker's own copy of a result took a running reagent's room

**Found by** a model that tested room and trees on small disks.

**How it showed.** A reagent that kept within its `reserve` got "No space left on device" just after another job had ended. That took any of three things:
the other job had deleted scratch files which had left early, its output was also linked from `TMPDIR`, or the worker was restarted while it made its copy.

**Cause.** The copy of a signed tree had no promise, and neither refills nor repairs looked at anybody else's. They assumed that a copy only replaces its files.

**Fix.** Each is now written [under an allowance](../room-for-a-workers-own-copy.md), which is measured free room less all promises.

**Cost.** On a tight disk a result stays on its two holders alone until there is room, and counts as short of copies. If the folder's turn into the copy is cut short,
the rest crosses the line again.

**Tests.** `a_results_copy_leaves_a_running_jobs_reserve_free` in the simulator, which charges tasks' files to the disk. In `testing/regressions/data`:
`deleted-scratch-comes-back-and-ruins-a-running-reagent.py`, `output-that-is-linked-from-scratch-takes-a-running-reagents-room.py` and
`a-restart-after-a-large-result-takes-a-running-reagents-room.py`.
