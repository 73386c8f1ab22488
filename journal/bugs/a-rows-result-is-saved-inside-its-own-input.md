# A row's result was saved inside its own input

**Found by** a model that tested the fixes to the client.

**How it showed.** With the key `S1`, the input `samples/S1` and `--out samples`, the sheet's repeat gave `conflict`.

**Cause.** Only `--out` itself was compared with the inputs.

**Fix.** Each row's folder is too, with the inputs of all rows.

**Test.** `testing/regressions/client/a-rows-result-is-saved-inside-its-own-input.py`.
