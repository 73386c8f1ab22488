# A sheet with `.` as an input ran again from another folder

**Found by** a model that tested the command line.

**How it showed.** A row without a key ran twice, and a reagent's row got a conflict.

**Cause.** The input's name came from the path by which the sheet was called.

**Fix.** A bare `.` in a sheet is refused. Giving it one fixed name would have rerun the rows that homes know under the other.

**Cost.** Such a cell must become `../NAME`.

**Test.** `testing/regressions/client/sheet-run-from-another-folder-runs-again.py`.
