# In a batch, a URL with a job's ID took the files of the job whose key was that ID

**Found by** a model that tested the Python package.

**How it showed.** With `key=job.job` on one step, another step that named `job.url(…)` was given the first step's
output, and succeeded.

**Cause.** A batch matched URLs against its own keys first, while a lone job tried the ID first.

**Fix.** Both try the ID first, in the home and then at the URL's worker.

**Cost.** A round trip for each of a batch's keys that looks like an ID and is named by another row.

**Tests.** `testing/regressions/connectors/key-that-is-the-sources-id.py`.
