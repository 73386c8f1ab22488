# On a second machine, `fetch` and `wait` showed a job with no task or parameters

**Found by** a model that tested the client.

**How it showed.** `fetch WORKER/KEY --json` printed `task: null` and `params: {}` for a finished job that another
machine had sent.

**Cause.** Only `status` asked for the request of a job that was found by its key.

**Fix.** Resolving a key asks for it. That also tells a colleague's job from the user's own.

**Cost.** One more round trip, the first time.

**Tests.** `testing/regressions/client/json-from-another-machine-has-no-params.py`.
