# A repeated fetch made an index older than its data

- **Found by.** A model that tested the real programs.
- **How it showed.** Ctrl-C stopped `fetch` while the files got their names, or the data alone was lost. After the repeat, the
  index was seconds older.
- **Cause.** `Staging::date` looked only at the new files.
- **Fix.** The later files that are in place are dated anew. Dating the new ones back was tried first, and
  [was wrong](a-new-result-takes-the-date-of-an-old-file-in-its-folder.md).
- **Cost.** Such a file shows the time of the last fetch.
- **Tests.** `client/a-resumed-fetch-makes-an-index-older-than-its-data.py`.
