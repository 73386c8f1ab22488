# A repeated `--leave` confirmed a job that was refused and on no mirror

**Found by** a model that tested the Python package and left jobs.

**How it showed.** A left job was refused while its user was away. Each repeat of the command exited with 0 and said
"left", even with the worker on, and the job never ran. For the same reason, a left job that had succeeded was called
pending when another named it as a source.

**Cause.** Once the home had saved that the job was left, it asked neither the worker nor the mirrors again.

**Fix.** A command that leaves a job or a cancel counts only what it has heard itself: the worker's answer, or the
mirrors' for a new item. A left source is asked about. If the worker has refused the job and is off again, the repeat
leaves the same request, and the refusal shows only once the worker is back.

**Cost.** Each repeat while the worker is off puts another copy of the request on the mirrors, which counts against the
quota. Large inputs are stored once.

**Tests.** The story `a_repeated_leave_does_not_go_by_what_was_saved`, and in `testing/regressions/connectors/`:
`repeated-leave-confirms-a-refused-job.py` and `left-source-is-called-pending.py`.
