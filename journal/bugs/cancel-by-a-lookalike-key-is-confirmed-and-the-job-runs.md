# A cancel of a lookalike key did not name the danger

**Found by** a model that tested the clients.

**How it showed.** `cancel w/99` exited with 11, and the same user's `0099` then ran.

**Cause.** Lookalikes may be different tubes, so the worker only withheld "it never will". Nothing said why.

**Fix.** The outcome's note says that another job may have the key with other zeros, and is left alone.

**Test.** `testing/regressions/client/cancel-by-a-lookalike-key-is-confirmed-and-the-job-runs.py`.
