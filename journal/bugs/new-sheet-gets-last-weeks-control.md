# A new sheet got last week's job for its control row

**Found by** a model that tested the client. The form with one path was known to the developers.

**How it showed.** Two weeks' sheets had different keyed samples and the same row without a key. The second said "9
succeeded", and its blank never ran.

**Cause.** Rows with keys were no part of a sheet's identity, and a path always continued its series.

**Fix.** All rows make the identity. A sheet that shares only a few rows with an earlier one, under any path, makes
`batch` ask. Homes of earlier releases list only rows without keys: their sheets resume under the same path, and ask
under another.

**Cost.** As for [a moved sheet](moved-sheet-runs-again.md).

**Tests.** `testing/regressions/client/new-sheet-gets-last-weeks-control.py`, and the story
`a_new_sheet_does_not_get_last_weeks_control_unasked`, with a mutant.
