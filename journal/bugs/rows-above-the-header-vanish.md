# Jobs above a sheet's header were dropped in silence

**Found by** a model that tested the client.

**How it showed.** In a sheet that was sorted with its header, or joined to a wider one, most reagents never ran, and
the exit code was 0.

**Cause.** All rows above the best header counted as titles.

**Fix.** A row up there is an error if it is as wide as the header, or as an earlier row that would fit as one. Other
titles are named.

**Cost.** A title of three cells or more, or of two above two columns, needs a `#`.

**Tests.** `testing/regressions/client/rows-above-the-header-vanish.py`, and
`a_doubtful_row_is_never_read_in_some_other_way` in `crates/sheet`.
