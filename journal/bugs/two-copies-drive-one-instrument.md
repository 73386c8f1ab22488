# Two copies of a worker drive one instrument at once (partly open)

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** A task with one slot and no `require_key` was running. Its worker was cut off and recovered elsewhere,
or its machine was cloned with its ID. The copy started the next job while the first still ran.

**Cause.** The original kills its tasks only once a mirror shows it the rival, which a cut prevents. The copy rests for
4 s at most, and not at all if its disk and machine look like the original's.

**Fix.** The rest is skipped only in the same boot and PID namespace, or if the job's shim was found on this machine.
If `worker recover` finds no trace of a running job whose task has `slots = 1`, it pauses that task.

**Cost.** After a power cut that lost a job, nothing starts for 4 s. After such a recovery, somebody must run
`worker resume`.

**Open.** A clone or an old copy that is simply started does not pause, and cannot tell a dead original from one that is
cut off. Pausing there too would stop an unattended instrument after each restore, and the outside check demands that a
clone runs the queue. `pause_on_interrupt` covers it.

**Tests.** The simulator's mutant `recovery-does-not-pause`. In `testing/regressions/core/`:
`copy-and-cut-off-original-drive-one-instrument.py`, `cloned-machine-skips-the-rest.py`, and
`clone-and-cut-off-original-drive-one-instrument.py`, which is expected to fail.
