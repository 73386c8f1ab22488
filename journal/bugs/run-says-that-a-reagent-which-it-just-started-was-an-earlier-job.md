# `run` called a reagent that it had just started an earlier job

**Found by** a model that tested a facility's daily use.

**How it showed.** It said so of a refused request too, and suggested `--again`.

**Cause.** Any request that was saved before the command passed for a job.

**Fix.** Only one whose receipt the home already had does.

**Test.** `testing/regressions/facility/run-says-that-a-reagent-which-it-just-started-was-an-earlier-job.py`.
