# A plain repeat ran a step again that had succeeded in a grown sheet

**Found by** a model that tested the fix for [steps that ran twice](a-step-that-two-machines-left-runs-twice.md). No release had it.

**How it showed.** A source and its step failed. The desktop added a row and mended both. A repeat of the laptop's older copy then ran the step again, on the same source.

**Cause.** The laptop learnt of the new source, and sent the step as a retry. The desktop's job was neither that sheet's nor a retry, so the worker overlooked it.

**Fix.** A retry that changes a step's sources is also answered by the row's newest job, in any sheet, if that has those sources. A first version excepted the retry of another job, so that two plates would each keep their own. That is just what a grown sheet's `--again` and `--retry-failed` look like, so the step still ran twice.

**Cost.** Two plates with an identical step on the same source share one job once that source has been replaced.

**Tests.** `client/a-plain-repeat-runs-a-step-again-that-succeeded-in-a-grown-sheet`, and `a_step_gets_another_sheets_job_for_its_new_sources`.
