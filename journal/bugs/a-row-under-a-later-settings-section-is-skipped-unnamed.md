# A sample that is added below a closing `[Reads]` is skipped in silence

**Found by** a model that tested sheets, as a lead. Another wrote the script.

**How it showed.** In a table of two columns, a row added at the sheet's end did not run, and nothing named it or its section.

**Cause.** Two cells look like a setting, and Illumina's settings were never named.

**Fix.** Settings that follow the table are named as skipped. Beside `[BCLConvert_Data]` they are not, since Illumina's own sheets have them there.

**Cost.** One more line of output for such sheets.

**Test.** `testing/regressions/client/a-row-under-a-later-settings-section-is-skipped-unnamed.py`.
