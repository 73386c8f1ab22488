# A `fetch` that was repeated after a failed sync saved zeros

**Found by** a model that tested failing disks.

**How it showed.** It exited with 0 and collected the result, but 382 of 384 files had never reached the disk.

**Cause.** The partial files were read back from the cache, where they were right, and the second sync had nothing to
write.

**Fix.** A failed sync deletes the partial files. A download that resumes first drops its files from the cache, since
the process that was told of a failure may have died.

**Cost.** After a failed sync the download starts again.

**Tests.** `testing/regressions/stress/a-fetch-repeated-after-a-failed-sync-saves-zeros.py`.
