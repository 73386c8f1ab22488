# Sparse rows below a label vanished

**Found by** a model that tested the clients.

**How it showed.** Below `[Plate 2]`, rows that filled two of four cells never ran, and `batch` exited with 0.

**Cause.** A row looked like a job only with three cells filled.

**Fix.** It also does if it fills the columns that every row of the table fills.

**Test.** `testing/regressions/client/sparse-rows-below-a-label-vanish.py`.
