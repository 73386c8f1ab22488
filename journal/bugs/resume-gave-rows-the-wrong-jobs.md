# `--resume` gave rows the wrong jobs

**Found by** a model that reviewed the fixes to the client.

**How it showed.** Two sheets that each had a keyless `blank` were joined, and `blank` ran a third time. A sheet that had
been edited, run with `--again`, and edited back reported the jobs that `--again` had replaced. A control that was added to a
sheet could only have last week's job, and the question did not say how to give it one.

**Cause.** A sheet continued the series that shared most rows with it, however old. Adoption went by row, so the replicates
beyond that series' count got new jobs.

**Fix.** Each replicate is adopted by itself. The path's own series goes first if the sheet is a close version of it, unless
the same samples have since run in another. Tiny plates that share only their controls are no close versions, so putting an
earlier plate back still gives its jobs. Nothing tells an added control from a pasted sample, so `batch` still asks, and now
names the row and the way out, which is a key. The reviewer's script for that demanded a new job of `--resume`, against
`two-pasted-rows-run-again.py`, and was replaced.

**Tests.** `sheets_that_are_joined_keep_the_job_of_each_replicate`, with a mutant, and in `testing/regressions/client/`:
`resume-of-joined-sheets-runs-a-shared-row-again.py`, `resume-swaps-a-sheets-jobs-for-older-ones.py`,
`resume-after-undoing-an-edit-gives-older-jobs.py` and `added-control-cannot-get-a-job-of-its-own.py`.
