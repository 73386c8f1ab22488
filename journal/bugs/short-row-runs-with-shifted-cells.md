# A short row ran with its cells shifted

**Found by** a model that tested the client.

**How it showed.** A row had lost its key cell, and the last column was ignored. The reagent ran under its sample's
name.

**Cause.** Shortness was an error of the missing cell, which was thrown away unread.

**Fix.** It is an error of the row. One sheet in `sheets_made_for_other_programs_need_no_edits` had such a row, against
the manual, and now has its separators.

**Tests.** `testing/regressions/client/short-row-runs-with-shifted-cells.py`, and
`a_doubtful_row_is_never_read_in_some_other_way` in `crates/sheet`.
