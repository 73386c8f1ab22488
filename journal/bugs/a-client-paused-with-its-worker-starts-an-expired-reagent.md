# A client that was paused with its worker started an expired reagent

Found by a model that tested the fixes to the runner and clocks. Our own fix caused it, and no release had it.

**How it showed.** A virtual machine with a worker and a script was paused for 8 hours. A reagent with `--ttl 60s` then ran.

**Cause.** To mend [a cancel by nodes whose clocks gain](nodes-that-gain-four-minutes-cancel-a-fresh-reagent.md), a client could vouch that its
receipt had come in time. One that stood still with its worker believes that too.

**Fix.** That fix is undone, since an expired reagent that runs is worse than a cancelled one.

**Cost.** The older bug is open again.

**Test.** `testing/regressions/core/a-client-paused-with-its-worker-starts-an-expired-reagent.py`.
