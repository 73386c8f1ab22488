# A home did not ask a worker that had gained its first reagent

**Found by** a model that reviewed the asking of other workers.

**How it showed.** A laptop had added a worker while that had no reagents. A key later ran there, and the laptop sent it to another worker, where it ran again.

**Cause.** The client chose whom to ask by the tasks that it had saved.

**Fix.** It now [looks at such a worker](../asking-other-workers.md#workers-that-showed-no-reagents) each time, or asks its mirrors whether it keeps a list of keys.

**Test.** `testing/regressions/client/a-home-that-missed-a-workers-first-reagent-sends-its-key-to-another.py`, and the story
`a_worker_that_has_gained_its_first_reagent_unseen_is_asked_or_awaited`.
