# Two machines' `--again` each ran a sheet's rows anew

**Found by** a model that tested 0.6.0.

**How it showed.** Both gave `--again --leave` while the worker was off, and one had never had an answer about the sheet. Each row ran twice more.

**Cause.** The worker compared reruns by the ID that they named. One named the row's job, and the other an alias of it, or nothing.

**Fix.** A rerun is a conflict if its sheet has had one since the job that it names, through any alias. One that names no known job is a conflict if the sheet has had any.

**Cost.** A machine that has had no answer about a sheet with earlier reruns must resume it before its `--again` counts.

**Tests.** `history/two-machines-again-makes-two-new-jobs-after-an-unanswered-repeat`, and `reruns_that_name_a_job_in_different_ways_make_one`.

**Still open in part.** After this fix the script passed twice, and then failed once with three starts of each row. That is untraced. It probably depends on which
machine's left request the worker reads first. The script is an expected failure again.
