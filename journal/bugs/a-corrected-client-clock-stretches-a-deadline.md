# A client's clock that was put right stretched a deadline

**Found by** a model that tested the promises.

**How it showed.** A laptop's clock was 5 minutes slow when it last heard from a worker, and was then corrected. A
reagent that it left with `--ttl 20s` started 50 s later.

**Cause.** Worker time was estimated from the saved card and the wall clock, so the step counted as time gone by.

**Fix.** On Linux the card is saved with the boot's ID and start. A step within that boot is taken off, as far as the
clock was behind the worker's. Always trusting this machine's clock would make every left request of a machine with a
slow one expire early.

**Cost.** One optional field. A step is still missed across a reboot, and on macOS and Windows.

**Tests.** `a_clock_that_is_put_right_stretches_no_deadline`, and
`testing/regressions/promises/a-corrected-client-clock-stretches-the-deadline.py`.
