# A lost wish for files let a look and a repeat run a job again

**Found by** a model that tested the clients.

**How it showed.** After Ctrl-C of `run --leave --out`, or `rsync -au` just after a `fetch` that gave up, a `status`
lifted a keyless job's guard. The repeated command ran it again.

**Cause.** That the files were wanted was noted only when the wait began, and was not synced. No worker can repeat it.

**Fix.** `run --out` saves the wish with the request. A later wish is synced like a request.

**Cost.** One synced write for the first `fetch` of an unseen keyless job.

**Tests.** `testing/regressions/client/a-lost-wish-for-files-lets-a-look-and-a-repeat-run-again.py`.
