# A written value got the job that ran under another default

**Found by** a model that tested the clients.

**How it showed.** An empty cell ran under 151, and with `--again` under 300. Writing 151 in it then gave the run with
300.

**Cause.** A meaning led to the row's first words for good, in every series.

**Fix.** Each series saves the meaning with which a row first came into it. Other words get that job only if they mean
the same. A second job within one series, after a refusal or a changed input, still goes by the first one's meaning.

**Test.** `testing/regressions/client/written-value-gets-the-job-of-another-default.py`.
