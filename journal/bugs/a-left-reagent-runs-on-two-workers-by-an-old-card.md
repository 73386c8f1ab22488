# A left reagent ran on two workers, by an old card

**Found by** a model that tested the known bugs.

**How it showed.** Both tasks had gained `require_key` since the home last saw them. The key was left for one worker,
and then went to the other unstopped.

**Cause.** The home took the first request for one that consumes nothing, by its saved tasks.

**Fix.** Another call's open job counts as a consumer unless its worker's tasks were seen at its receipt or later. The
second request is then stopped if its task is marked, and otherwise tells its worker to refuse it if the task has gained
the mark.

**Cost.** A reagent needs `--again` while another command's job with its key has no receipt at another worker.

**Tests.** `testing/regressions/known/a-left-reagent-runs-on-two-workers-by-an-old-card.py`.
