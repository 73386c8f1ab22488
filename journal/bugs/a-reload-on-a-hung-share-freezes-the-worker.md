# A reload froze the worker while an included file's share was hung

**Found by** a model that tested field use.

**How it showed.** New jobs stayed `pending`, and a cancel did not stop the instrument.

**Cause.** The files were read on the event loop. A link that looked for a new token read them too.

**Fix.** A thread reads them, with 10 s to do so. Links read `worker.toml` alone.

**Cost.** A thread stays blocked until the share is back.

**Tests.** `testing/regressions/field/reload-on-a-hung-share-freezes-the-worker.py`.
