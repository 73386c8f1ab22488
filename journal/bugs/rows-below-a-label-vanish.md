# Rows below a label, or above `[Data]`, vanished

**Found by** a model that tested the clients.

**How it showed.** A sheet of three reagents ran one, and exited with 0.

**Cause.** Only the row right after the first label was looked at, any label that ended in `Data` was excused, and a table
outside the sections was dropped.

**Fix.** A row like a job is an error anywhere under an unknown label, under a data label with no header of its own, or
under a header before the first section.

**Test.** `testing/regressions/client/rows-below-a-label-vanish.py`.
