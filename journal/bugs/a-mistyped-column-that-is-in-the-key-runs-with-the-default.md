# A mistyped column that was in the key ran with the default

**Found by** a model that tested sheets and pipelines.

**How it showed.** With `--key` made from `Lane`, reagents ran with the default of `lanes`.

**Cause.** A column that a pattern names was never compared with the unset parameters.

**Fix.** It is, and `--ignore-column` says that it is only for the key.

**Test.** `testing/regressions/client/a-mistyped-column-that-is-in-the-key-runs-with-the-default.py`.
