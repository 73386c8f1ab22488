# A shim that was killed as it started failed the queue

**Found by** a model that tested the runner.

**How it showed.** While new shims were killed, as for lack of memory, queued jobs ended `failed` with their keys spent.

**Cause.** Any death before a shim's first word counted as a fault that would not pass.

**Fix.** A death by SIGKILL or SIGTERM counts as a shortage, so the jobs wait.

**Cost.** None. Only the worker's log says what they wait for.

**Tests.** `testing/regressions/runner/a-shim-killed-as-it-starts-fails-the-queue.py`.
