# Nodes whose clocks gained cancelled a reagent that had just been accepted

**Found by** a model that tested the fixes to clocks.

**How it showed.** The nodes' slow clocks gained 4 minutes. A reagent sent next, with `--ttl 2m`, was accepted and then cancelled unstarted, which spends its key.

**Cause.** The worker hears the new time only in the replies that commit the job. It then sees just what it would if its own fast clock had stood still,
with the request waiting in its socket. [Our fix for that case](an-expired-request-runs-after-a-long-pause-with-one-mirror.md) widened this one.

**Fix.** The process that made a request notes whether the receipt came within its lifetime, by both of its machine's clocks. If that job is suspended,
it sends the new message *in time*, which ends this hold and no other. An earlier worker answers *unsupported*.
At first the answer was that of `release`, and so could confirm a release that had not arrived. A story of the simulator caught that.

**Cost.** Such a command waits for one more commit. A client that is paused together with its worker, as in one virtual machine, cannot tell either,
and vouches for a request that was on its way.

**Still open,** with no script: the job is still cancelled if its receipt goes to another process, or to a client of an earlier release.

**Tests.** `testing/regressions/core/nodes-that-gain-four-minutes-cancel-a-fresh-reagent.py`, the story `a_client_that_had_its_receipt_in_time_outweighs_nodes_whose_clocks_gain`,
and the mutant `a-late-receipt-is-vouched-for`. Two stories played a pause by moving only the nodes' clocks, which is this bug's case. They now move the client's too.
