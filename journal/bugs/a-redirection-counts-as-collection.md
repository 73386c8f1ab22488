# Repeating `run > FILE` destroyed a result's only copy

**Found by** a model that tested the clients.

**How it showed.** After 7 days the same line was run again. The shell emptied the file, and the worker had dropped the
result. A large result of folders alone counted as collected with no file at all.

**Cause.** A redirected stream counted as a lasting copy, although a repeat of the command empties it.

**Fix.** Only `--out` collects a large result. The code that looked behind the streams is deleted.

**Cost.** A large keyed result that is only redirected takes the worker's room until it is fetched or deleted.

**Tests.** `testing/regressions/client/repeating-a-redirected-run-destroys-the-only-copy.py` and
`testing/regressions/client/result-of-folders-is-collected-by-a-pipe.py`.
