# A reagent ran on a default because its column was skipped

**Found by** the developers. A model that checked the promises reproduced it.

**How it showed.** With `--task`, the column `Amount_uL` was skipped with a note, and `volume` took its default.

**Cause.** A column was doubtful only if its heading resembled the parameter's name.

**Fix.** For a `require_key` task, no column is skipped unasked while a parameter that may be left out has no column.
Judging by whether the cells fit the parameter was rejected, since `250 uL` would not.

**Cost.** Such sheets need `--ignore-column` for each spare column.

**Tests.** `testing/regressions/promises/a-column-with-another-heading-is-skipped.py`, and
`a_doubtful_row_is_never_read_in_some_other_way` in `crates/sheet`.
