# A plain repeat ran a step again that had succeeded in a grown sheet

**Found by** a model that tested the fix for [steps that ran twice](a-step-that-two-machines-left-runs-twice.md). No release had it.

**How it showed.** A source and its step failed. The desktop added a row and mended both. A repeat of the laptop's older copy then ran the step again, on the same source.

**Cause.** The laptop learnt of the new source, and sent the step as a retry. The desktop's job was neither that sheet's nor a retry, so the worker overlooked it.

**Fix.** A retry that changes a step's sources is also answered by the row's newest job, in any sheet, if that has those sources. A retry of another job is excepted, so two plates that both failed each keep their own.

**Cost.** If another plate has an identical step and has just run it with `--again` on the new source, the two share that job.

**Tests.** `client/a-plain-repeat-runs-a-step-again-that-succeeded-in-a-grown-sheet`, and `a_step_gets_another_sheets_job_for_its_new_sources_unless_each_has_had_its_own`.
