# A repeated fetch made an index older than its data

- **Found by.** A model that tested the real programs.
- **How it showed.** Ctrl-C stopped `fetch` while the files got their names, or the data alone was lost. After the repeat, the
  index was seconds older.
- **Cause.** `Staging::date` looked only at the new files.
- **Fix.** A new file is dated before every later one that is in place. Those are not touched.
- **Cost.** Such a file shows the time of the first fetch.
- **Tests.** `client/a-resumed-fetch-makes-an-index-older-than-its-data.py`.
