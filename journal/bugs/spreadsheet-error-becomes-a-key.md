# A spreadsheet's error became a key or a value

**Found by** a model that tested the clients of 0.3.0.

**How it showed.** `#NV` ran as a key, and the mended row ran again. `#SPILL!` spent a reagent as a value.

**Cause.** Only seven English errors were known, and `--column key=…` skipped the check for `#`.

**Fix.** Errors are known by their shape, and the check covers that option.

**Tests.** `testing/regressions/client/spreadsheet-error-becomes-a-key-or-a-value.py`, and
`a_doubtful_row_is_never_read_in_some_other_way`.
