# A home grows without bound

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** Two years after 200 results of 90 KB had been saved elsewhere, the home still had 32 MB.

**Cause.** A home [removes nothing](../client-outbox.md), and a small result is inside its signed outcome.

**Open. A lead.** Drop the outcomes of old, collected jobs, and keep what stops a repeat from running again.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `client/home-keeps-every-small-result-for-good.py`
