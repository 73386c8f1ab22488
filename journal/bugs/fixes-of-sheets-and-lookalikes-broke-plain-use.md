# The fixes of sheets and lookalikes broke plain use

**Found by** a model that reviewed those fixes. The tests are in `testing/regressions/client/`.

| Test | Cause | Fix |
|---|---|---|
| `key-with-a-comma-is-its-own-lookalike.py` | A short cut for keys without marks dropped the removal of duplicates, and any comma made some. | A comma counts only after a digit. |
| `resumed-again-of-a-moved-sheet-gives-the-old-jobs.py` | A [kin](resume-runs-a-second-plates-rows-again.md) series answered for rows that `--again` had yet to send. | Until that run has ended, the series that it replaced at its path are no kin. Afterwards they are, since the path may have held another plate. |
| `moved-plate-gets-the-jobs-from-before-its-again.py` | Kin were tried in the order of their hashes. | The newest job that was not turned away is taken. |
| `two-replicates-get-one-job.py` | An own and an adopted replicate had the same number in a kin series. | The adopted ones have its first numbers. Identical rows may swap jobs, so the script compares those two as a set. |
| `sections-below-the-samples-now-refuse-a-sheet.py` | A wider table of the same samples passed for a second plate, and a line of `[Notes]` for a sparse row. | Under another header, only a row that the table lacks is an error. Short lines of notes and comments are skipped. |
| `moved-plate-runs-again-after-a-refused-first-run.py` | A kin's refused job hid another's that had run. | The same choice of the newest. |
| `plate-moved-onto-another-plates-path-runs-again.py` | Rows and path agreed on a series, so it noted no kin. | Once its `--again` has ended, it notes the other series of its rows. |
| `again-with-a-reader-spends-a-key-on-a-second-worker.py` | A separate rehearsal guarded keys against `--again`, and stopped at any other error. | It is gone. In a sheet with keyless rows, keyed rows never have `again`. |
