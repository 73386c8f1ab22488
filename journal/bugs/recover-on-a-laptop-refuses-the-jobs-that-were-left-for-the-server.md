# `worker recover` on a laptop refused the jobs that were left for the server

**Found by** a model that tested the operator's tools of 0.6.0.

**How it showed.** A reagent that needs two cores was left for a worker whose disk had died. Its owner rebuilt the folder on a laptop with one core,
and the job was signed as refused, for a reason that was false of the worker.

**Cause.** A recovery reads the mailbox, and judged each request by the size of the machine that it ran on.

**Fix.** It answers "not now" to a job that does not fit, so the first real start judges it.

**Test.** `operator/recover-on-a-laptop-refuses-the-jobs-that-were-left-for-the-server`.
