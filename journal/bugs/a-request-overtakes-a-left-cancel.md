# A request started ahead of a left cancel that its worker had read

**Found by** a model that tested the core.

**How it showed.** After an outage of the roster, a retried request for a reagent started, and was killed a second later
by a cancel of its key that had been left long before.

**Cause.** The cancel could not claim its key, and was tried again only once a second. Only left requests waited for it.

**Fix.** Each newly spent key has such cancels tried again, and no job starts until they have been.

**Test.** `testing/regressions/fleet/waiting-request-overtakes-a-left-cancel.py`.
