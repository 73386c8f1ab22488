# An open client missed jobs that another command had merged

**Found by** a model that tested the client.

**How it showed.** A script fetched another machine's files, ran `sealrun jobs`, and then gave that machine's reagent to
a second worker through its open client.

**Cause.** Two stamps of the folder that could not be promised counted as equal, so the client searched its old indexes.

**Fix.** Such a stamp always counts as a change.

**Cost.** Within 20 ms of a change, and always on Windows, a search first looks at each segment's end.

**Tests.** `testing/regressions/client/open-client-misses-jobs-that-another-command-has-merged.py`.
