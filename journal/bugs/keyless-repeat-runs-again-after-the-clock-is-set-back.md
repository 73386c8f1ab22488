# A keyless repeat ran again after the clock was set back

**Found by** a model that tested the clients.

**How it showed.** An identical earlier job was dated after the one whose save had failed, and the repeat was not
stopped.

**Cause.** Only the newest job by the home's clock was looked at.

**Fix.** So is any that the worker got after that one had ended.
Stopping for any unseen job would make `again` necessary for good after one
use.

**Test.** `testing/regressions/client/keyless-repeat-runs-again-after-the-clock-is-set-back.py`.
