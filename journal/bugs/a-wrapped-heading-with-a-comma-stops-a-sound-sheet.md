# A wrapped heading with a comma stops a sound sheet

**Found by** a model that tested the client's fixes.

**How it showed.** A heading such as "Sample", with "(plate, well)" on its second line, was refused.

**Cause.** [Our fix](a-quote-in-a-header-swallows-rows.md) took that line for a row.

**Fix.** A separator before a space counts only if the cell also holds a stray quote.

**Cost.** None.

**Test.** `testing/regressions/client/a-wrapped-heading-with-a-comma-stops-a-sound-sheet.py`.
