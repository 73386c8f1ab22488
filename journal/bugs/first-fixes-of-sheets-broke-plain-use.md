# The first fixes of sheets broke plain use

**Found by** a model that tested those fixes, before they were released.

**How it showed.** `--resume` of a sheet with another's rows appended ran its own rows again. A row that was edited to a
task's new default got the old job. A sheet with `run7.1` and `run7.10` that 0.3.0 had run was refused, with advice that
spent a reagent again. `TAG` under the one heading `tag` was dropped, and `2.5E-06` was called rounded.

**Cause.** One series was chosen for rows of two. A resumed row was saved with today's defaults. The check of keys did
not ask whether they were spent. Two tests of text were too wide.

**Fix.** A sheet whose rows ran in several series is refused. Defaults are saved only with a new row. A key that the
worker would refuse is no problem if it has a job already. The two tests are narrower.

**Tests.** `testing/regressions/client/resume-runs-the-sheets-own-rows-again.py`,
`testing/regressions/client/edited-row-gets-the-job-with-the-old-value.py`,
`testing/regressions/client/sheet-with-spent-lookalike-keys-is-refused.py`,
`testing/regressions/client/value-is-taken-for-a-header-or-a-rounded-number.py`.

**A second round.** Another model then broke that fix. A plate could not be resumed once a corrected row equalled a
one-row trial, so two shared rows no longer count against a sheet that plainly continues its path. A second header `Tag`
ran as a job under the one heading `tag`; since `TAG` may as well be a value, both are now errors, and the script above
accepts that refusal. A key that the worker had refused counted as spent. The scripts are
`an-edited-sheet-cannot-be-resumed.py`, `a-second-header-runs-as-a-job.py` and `a-refused-key-passes-the-sheets-check.py`.
The last also shows a new `7` above a spent `007`, which passed because only the later row of such a pair was checked.

**A third round.** `40.000` counted as spent because `40` was, so the spelling must now match. Two shared rows count again
if they are half of the sheet's. The scripts are `sheet-row-gets-the-job-of-another-number.py` and
`merged-sheet-reruns-another-sheets-rows-unasked.py`.

**A fourth round.** One or two rows that were pasted from another sheet passed for controls, and ran again unasked. A sheet
that continues a series now asks about every row that has run only in another. With `--resume` it *adopts* those rows, which
keep their first series, so joined sheets resume too. Only a wholly new sheet may share a control unasked. The tests are
`two-pasted-rows-run-again.py`, and the story `a_row_that_is_pasted_into_another_sheet_keeps_its_job` with two mutants.
