# A start that a shortage held up ignored a pause, a reload and `fleet free`

**Found by** a model that tested the core.

**How it showed.** The worker's account was at its limit of processes. A reagent waited, and ran when the fault passed,
although the worker had been paused or the key freed.

**Cause.** The shim had claimed the start, and tried to spawn it for as long as it took, out of the worker's reach.

**Fix.** The shim gives the start back at the first shortage. The worker queues the job again, whatever its task, so
each try passes the gate.

**Cost.** Each try is a recorded start, up to 30 s after the last.

**Tests.** `a_start_that_a_shortage_has_put_off_passes_the_gate_again`, and
`testing/regressions/core/delayed-start-ignores-pause-reload-and-free.py`.
