# Two copies of a worker drove one instrument at once

**Found by** the developers, and reproduced on real processes by a model.

**How it showed.** A task with one slot and no `require_key` was running. Its worker was cut off and recovered elsewhere,
or its machine was cloned with its ID. The copy started the next job while the first still ran.

**Cause.** The original kills its tasks only once a mirror shows it the rival, which a cut prevents. The copy rests for
4 s at most, and not at all if its disk and machine look like the original's.

**Fix.** The rest is skipped only in the same boot and PID namespace, or if the job's shim was found on this machine.
A start that had to fetch entries from its mirrors, and finds no trace of a running job whose task has `slots = 1`, pauses that task.
At first only `worker recover` did, which left out a clone or an old copy that was simply started.

**Cost.** After a power cut that lost a job, nothing starts for 4 s. After such a start, somebody must run `worker resume`. That includes
a power cut in the moment when a mirror had synced an entry and the worker had not.

**Not chosen.** Ending the pause at the job's `timeout`. The original's machine may sleep through that time and then go on with
the run, and a task need have no timeout.

**A wrong limit.** We held that a copy made during the run, which misses no entry, cannot be told from a worker after a power cut. That
is the usual copy, since a journal is quiet during a long run. But its folder differs. Each start now notes the folder's inode, its time
of birth and the machine's ID in the file `starts`, and a lost job that began under other ones pauses its task too. With no such note,
as for a job of 0.4.0, only missed entries count.

**A wrong exception.** The pause was skipped if any shim of the job's supervisor was found on this machine without its worker. But a
machine that was cloned with its memory has those shims too, while their twins run the job. For two copies on one machine the pause
also hung on a race with the original's exit: the outside check's scene `clone` failed in 11 of 48 runs on a busy machine, and
in none of 60 afterwards. The exception stays only for `worker recover`, which is the owner's word that this machine's disk is gone.

**The limit.** A clone of the whole disk that is made during the run, keeps the machine's ID and misses no entry has the same files as a
worker after a power cut. To pause there would stop an unattended instrument after each one, which is what `pause_on_interrupt` is for.
A `require_key` task [now always pauses](a-clone-drove-its-cut-off-originals-instrument.md).

**Tests.** The simulator's mutants `recovery-does-not-pause`, `clone-does-not-pause` and `copy-passes-for-a-power-cut`. In `testing/regressions/core/`:
`copy-and-cut-off-original-drive-one-instrument.py`, `cloned-machine-skips-the-rest.py`, `copy-made-during-a-run-drives-the-same-instrument.py`, and
`clone-and-cut-off-original-drive-one-instrument.py`.
