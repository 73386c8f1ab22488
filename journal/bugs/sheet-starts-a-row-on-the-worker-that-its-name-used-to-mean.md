# A row started on the worker that its name used to mean

**Found by** a model that tested the clients.

**How it showed.** A keyless row was pending, its worker's name was given to another, and the sheet then started it on
the first.

**Cause.** A row is known by the name, and its saved request was sent as it was.

**Fix.** The sheet is stopped with `other_worker` while that request is pending.

**Test.** `testing/regressions/client/sheet-starts-a-row-on-the-worker-that-its-name-used-to-mean.py`.
