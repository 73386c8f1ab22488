# A recovered folder that was renamed or deleted took a run with it

**Found by** a model that tested the fixes to the runner and clocks.

**How it showed.** A recovered folder was renamed or deleted before its first start, and `recover` ran again. A finished reagent was signed `interrupted`, while its output
lay in the renamed folder, or was gone.

**Cause.** The first recovery moved the output inside its own folder, which looks disposable until a worker has run in it.

**Fix.** A recovery takes nothing out of a former run folder, and leaves the journal's record of that alone. It gives the files hard links, or copies them where it cannot.
The first start removes the originals.

**What was weighed.** Looking inside neighbours would mend only the rename. Leaving the output where it is would lose it when the recovered folder goes to another
account or machine. Plain copies need the room twice.

**Cost.** On another file system, and for files in which the worker has made holes, the room is taken twice until the first start. At first
every sparse file was copied, so one hole in a large run made the recovery fail for lack of room. A former run folder that this start cannot reach stays.

**Tests.** `a-second-recover-in-the-place-of-a-renamed-first-calls-a-run-lost.py`, `a-sparse-file-keeps-a-worker-from-being-recovered.py` and `a-recovered-folder-that-is-deleted-takes-a-run-with-it.py` in
`testing/regressions/runner`, and `a_recovery_takes_no_room_and_leaves_the_output_until_a_start`.
