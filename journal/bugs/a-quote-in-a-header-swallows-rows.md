# A quote that is left open in a header swallows rows, and `batch` exits with 0

**Found by** a model that tested sheets, as a lead. Another wrote the script.

**How it showed.** Under the header `key,tag,"notes`, every row up to the next quote was left out without a word.

**Cause.** Rows were checked for cells that hold other rows, but the header was not.

**Fix.** A heading stops the sheet if its later lines have as many separators as a row has before that column.

**Cost.** A wrapped heading with that many separators is refused too.

**Test.** `testing/regressions/client/a-quote-in-a-header-swallows-rows.py`.
