# Queued inputs left no room on the mirrors for a finished result

**Found by** earlier testing, as a known issue; a model that checked the manual's promises reproduced it.

**How it showed.** The result waited for room that only later jobs could free, and they waited for the result.

**Cause.** No job with a large result started while the mirrors were full.

**Fix.** A job with uploaded inputs then needs room only on the worker's disk, where its own result can wait. A job with
`require_key` still waits, so a queue of only those can still stand until one is cancelled.

**Cost.** More results may wait on the worker's disk.

**Tests.** The story `a_job_whose_inputs_hold_the_mirrors_room_runs_while_a_result_waits`, and
`testing/regressions/promises/queued-inputs-leave-no-room-for-a-result.py`.
