# A sheet that was moved, or moved and edited, ran its rows again

**Found by** a model that tested the client.

**How it showed.** `mv download.csv plate.csv`, over last week's sheet, ran every row a second time. So did the
unchanged half of a sheet that was corrected and saved under a new name.

**Cause.** The series of the path won over that of the rows, and a sheet had to share over half of its rows to resemble
another.

**Fix.** `batch` asks when path and rows disagree, and when a sheet shares three rows without keys, or half, with
another. A third record, of path and rows together, lets two copies of a sheet keep their own series. Asking at any
shared row was rejected: every plate with a blank would need `--again`.

**Cost.** More sheets need `--resume` or `--again` once.

**Tests.** `testing/regressions/client/sheet-moved-over-an-older-one-runs-again.py`,
`testing/regressions/client/moved-and-half-edited-sheet-runs-again.py`, and the story
`a_sheet_that_is_moved_and_edited_repeats_no_row`, with two mutants.
