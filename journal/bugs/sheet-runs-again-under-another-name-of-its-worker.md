# A sheet ran again when its worker was named in another way

**Found by** a model that tested the clients of 0.3.0.

**How it showed.** A sheet without keys was run with `--worker ADDRESS`, and resumed with `--worker w`. It said that it
resumed, and ran every row again.

**Cause.** A row was known by its text.

**Fix.** The home also saves what each row meant: the worker's address, its values with their defaults, and its paths
without `./`. A row whose text is new takes the identity of an earlier one that meant the same. Hashing only the meaning
was rejected: sheets under way would lose their jobs, and so would one whose worker was enrolled again under its name.

**Cost.** 64 bytes for each new row. Every run of a sheet with a row without a key reads the lists of all earlier ones.

**Tests.** `testing/regressions/client/keyless-sheet-runs-again-under-another-name-of-its-worker.py`.
