# A row was taken for the header below a `#` header

**Found by** a model that tested sheets and pipelines.

**How it showed.** A cell that spelt a parameter's name made its row the header, so the wrong column ran.

**Cause.** Any plain row that fits outranked a header with a `#`.

**Fix.** If such a row above the header fits as well, with other headings, the sheet is refused.

**Test.** `testing/regressions/client/a-row-is-taken-for-the-header-below-a-hash-header.py`.
