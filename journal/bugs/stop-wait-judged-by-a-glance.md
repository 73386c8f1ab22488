# `worker stop --wait` hung, or gave up too soon and did not say so

**Found by** a model that reviewed the fixes to room and storing. One that tested the operator's tools found the case of a
worker that is off too. No release had the hang.

**How it showed.** With the relay down and a result of 20 MB, or with one node down and another full, the stop never ended,
and so neither did a shutdown. In three other cases it exited with 0 and left a result on the worker's disk alone: if the only node
restarted, if the worker was still starting, and if it was off.

**Cause.** [The first fix](stop-wait-leaves-a-result-unstored.md) guessed from one look at the journal's quorum whether a
result could still be stored. Sealing a large result also waits for a commit, and a quorum may commit and yet have no room.

**Fix.** The stop waits for the worker to serve, and for each result and outcome, until none has got further for 30 s. Progress
is a disk operation, or more pieces on the mirrors than ever before, so it cannot go on without end. The command then looks in the
runner's folder, which holds a job's output or end until its outcome is committed, and fails if it finds any. That also
covers a worker that is off.

**Cost.** A shutdown with an unstored result and no relay takes 35 s longer. After a kill, the folder of a result that is stored
may remain, and the command fails until the worker has run again.

**Tests,** in `testing/regressions/operator/`:

- `stop-wait-never-ends-while-mirrors-are-away.py`
- `stop-wait-gives-up-at-a-nodes-restart.py`
- `stop-wait-just-after-a-start-leaves-a-result-unstored.py`
