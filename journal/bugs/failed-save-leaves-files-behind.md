# A save that met a different file had already named others

**Found by** a model that tested the client.

**How it showed.** Another job's `summary.txt` appeared in the folder during a download. The fetch failed, but
`reads.bam` had its name.

**Cause.** Names were checked only before the download.

**Fix.** They are checked again just before the first rename. A file that appears between two renames still stops the
save halfway, and replaces nothing.

**Cost.** One `stat` for each file.

**Tests.** `testing/regressions/client/failed-save-leaves-files-behind.py`.
