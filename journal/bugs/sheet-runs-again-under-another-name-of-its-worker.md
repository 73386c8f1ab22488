# An unchanged sheet ran again after its worker was renamed, or its task edited

**Found by** a model that tested the clients of 0.3.0.

**How it showed.** A sheet without keys was run with `--worker ADDRESS`, and resumed with `--worker w`. It said that it
resumed, and ran every row again. So it did after the lab had changed a parameter's type.

**Cause.** A row was known by its text, as fitted to the task's present definition.

**Fix.** The home also saves two other hashes of each row, with the worker's address: one of its values with their
defaults, and one of its own cells. A row whose text is new takes the identity of an earlier one that shares either.
Dropping the old hash was rejected: sheets under way would lose their jobs, and so would one whose worker was enrolled
again under its name.

**Cost.** 128 bytes for each new row. Every run of a sheet with a row without a key reads the lists of all earlier ones.

**Tests.** `testing/regressions/client/keyless-sheet-runs-again-under-another-name-of-its-worker.py`, and
`testing/regressions/client/sheet-runs-again-after-its-task-is-edited.py`.
