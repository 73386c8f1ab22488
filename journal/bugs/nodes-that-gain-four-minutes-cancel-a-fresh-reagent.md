# Nodes whose clocks gain cancel a reagent that has just been accepted

**Found by** a model that tested the fixes to clocks.

**How it showed.** The nodes' slow clocks gained 4 minutes. A reagent sent next, with `--ttl 2m`, was accepted and then cancelled unstarted, which spends its key.

**Cause.** The worker hears the new time only in the replies that commit the job. It then sees just what it would if its own fast clock had stood still, with the request waiting in its socket. [Our fix for that case](an-expired-request-runs-after-a-long-pause-with-one-mirror.md) widened this one, which used to need clocks that were ahead. We kept it, since an expired reagent that runs is worse.

**Fix.** The job stays held, with its key, and `sealrun release` lets it start. It is cancelled only after 7 days.

**Cost.** Its user must act. Asking the mirrors before each acceptance would make it a refusal instead. That costs every receipt a round trip, and was not built.

A client that has the receipt before its deadline knows that the job was accepted in time, and could end the hold. We built that in d0111a18,
and undid it: [a client that is paused with its worker](a-client-paused-with-its-worker-starts-an-expired-reagent.md) vouches for an expired request.

**Test.** `testing/regressions/core/nodes-that-gain-four-minutes-cancel-a-fresh-reagent.py`, and the story `a_job_that_may_have_come_late_stays_held_until_it_is_released_or_a_week_has_passed`.
