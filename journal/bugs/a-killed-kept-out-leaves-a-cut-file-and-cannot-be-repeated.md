# A killed `worker kept --out` left a cut file

**Found by** a model that tested the operator's tools.

**How it showed.** Part of a file stayed under its true name, and each repeat failed.

**Cause.** It was copied straight to that name.

**Fix.** A draft is renamed once it is synced. A repeat accepts files that have the same bytes.

**Cost.** A repeat reads both copies.

**Test.** `testing/regressions/runner/a-killed-kept-out-leaves-a-cut-file-and-cannot-be-repeated.py`.
