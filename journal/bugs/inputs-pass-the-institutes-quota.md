# Inputs passed the institute's `--storage`, and its queues stood for good

**Found by** a model that tested large results.

**How it showed.** Accepted or left inputs took the institute over its quota. No job could then start, and so none of
them could go.

**Cause.** A mirror left that quota out of the room that it reported, and out of the room that left inputs may take.

**Fix.** Both now count what is left of it.

**Cost.** A lock for each reply. A job whose expected result does not fit in the rest of the quota now waits before it
starts.

**Tests.** `testing/regressions/results/inputs-fill-the-institutes-quota-for-good.py`,
`testing/regressions/results/left-input-locks-the-institute-out.py`.
