# Removing an unfinished download, as advised, ran the job again

**Found by** a model that tested the fixes to the client.

**How it showed.** The folder that `fetch` had made stayed in the input, so the repeat was other work.

**Cause.** The advice led back to the command.

**Fix.** It leads to `fetch`, and says that a repeat is a new run.

**Test.** `testing/regressions/client/removing-an-unfinished-download-as-advised-runs-the-job-again.py`.
