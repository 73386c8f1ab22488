# A remote step took the room of the job ahead of it

**Found by** a model that tested the core.

**How it showed.** Two steps of 50 MiB queued on a disk of 200 MiB, the second with a source on another worker. Neither ever started.

**Cause.** A step is promised its room before it fetches. The job ahead then lacked room, and that holds back its whole task.

**Fix.** A task's next job may use what is promised to that task's queued jobs, since none can start before it. Each of those is
measured again at its own start, without its promise.

**Cost.** Such a step now waits if something else has filled the disk since its fetch, where it used to start.

**Test.** `testing/regressions/results/remote-step-and-local-step-block-each-other.py`.
