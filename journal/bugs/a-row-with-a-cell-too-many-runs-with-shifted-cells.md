# A row with a cell too many ran with shifted cells

**Found by** a model that tested sheets and pipelines.

**How it showed.** With an empty last column, a comma in a value or R's row names moved values and keys into other columns.

**Cause.** Only a filled cell beyond the last heading was an error.

**Fix.** A row must end at the header's last name or last cell.

**Cost.** A spare separator after a row is refused too, since nothing tells it from R's form.

**Test.** `testing/regressions/client/a-row-with-a-cell-too-many-runs-with-shifted-cells.py`.
