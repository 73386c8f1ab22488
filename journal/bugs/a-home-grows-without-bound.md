# A home grew without bound

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** Two years after 200 results of 90 KB had been saved elsewhere, the home still had 32 MB.

**Cause.** A home [removed nothing](../client-outbox.md), and a small result is inside its signed outcome.

**Fix.** A saved result's contents [go after 30 days](../large-bodies-in-a-home.md#what-goes).

**Test.** `testing/regressions/client/home-keeps-every-small-result-for-good.py`.
