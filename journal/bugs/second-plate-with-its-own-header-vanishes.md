# A second plate with its own header vanished

**Found by** a model that reviewed the fixes to the client.

**How it showed.** Below `[Data]`, the rows of a `[Plate2_Data]` that repeated the header never ran, and `batch` exited
with 0.

**Cause.** Any data section that shared a heading was taken for another table of the same samples, as Illumina's are.

**Fix.** One that has all the headings, or a `key` column too, is another plate, and the sheet is refused. `--section`
chooses one, and a `#` before the label joins them.

A model that tested the clients then found that a plate still vanished if its header lacked a column that no job used. A first mend
counted shared headings. A model that reviewed it found two more shapes that vanished, and a table of the same samples with another
`Description` that was refused. Now any later data section is compared in the shared columns that the jobs use, and a new row
there refuses the sheet. Below `[BCLConvert_Data]`, Illumina's other sections are still passed over. That forgot
sheets whose rows name their task, as a second reviewer found: there, every shared column counts.

**Tests,** in `testing/regressions/client/`: `second-plate-with-its-own-header-vanishes.py`, `second-plate-with-fewer-columns-vanishes.py`,
`second-plate-is-told-by-the-columns-in-use.py` and `second-plate-vanishes-when-the-sheet-names-its-task.py`.
