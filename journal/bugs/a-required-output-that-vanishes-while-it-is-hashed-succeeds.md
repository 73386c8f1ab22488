# A required output vanished while it was hashed, and the job succeeded

**Found by** a model that tested the known bugs.

**How it showed.** A cleaner removed a file of `outputs` after the task's exit. The job succeeded without it, and with
no note.

**Cause.** After a failed hash the worker surveyed the folder anew, and kept the verdict.

**Fix.** A survey that finds less than the one before ends the job `interrupted`. So does a file that goes between a
small result's listing and its reading.

**Cost.** None.

**Tests.** `a_failed_hash_interrupts_a_job_only_if_output_was_lost`, and
`testing/regressions/known/a-required-output-that-vanishes-while-it-is-hashed-succeeds.py`.
