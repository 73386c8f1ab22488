# A second header, a label or a mistyped column was misread

**Found by** a model that tested the clients of 0.3.0.

**How it showed.** In joined sheets a header with another order ran as a job, and the rows below it with swapped cells.
`[Plate 2]` inside `[Data]` dropped the rows below it. In JSON lines a mistyped `--column key=…` ran every row without a
key.

**Cause.** Only an identical header was skipped, any brackets ended a section, and only tables checked their headings.

**Fix.** Each is an error with its row.

**Tests.** `testing/regressions/client/joined-sheets-run-with-swapped-cells.py`,
`testing/regressions/client/row-in-brackets-drops-the-rest-of-a-sheet.py`,
`testing/regressions/client/json-lines-ignore-a-mistyped-column.py`, and
`a_doubtful_row_is_never_read_in_some_other_way`.
