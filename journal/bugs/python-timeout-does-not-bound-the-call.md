# Python's `timeout` did not cover the submission

**Found by** a model that tested the connectors.

**How it showed.** `timeout=1` took 11 s with a frozen worker, and as long as an upload in a batch of steps.

**Cause.** The clock started after the request was saved.

**Fix.** One deadline is taken at the call. Past it, a question gets 3 s, and a step stops waiting for its source.

**Cost.** `submit_many` of steps can raise `NotYetKnown` with only some of them saved, and says so.

**Tests.** `testing/regressions/connectors/python-timeout-does-not-bound-the-call.py`.
