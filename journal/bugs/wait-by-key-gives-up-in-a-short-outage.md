# `wait` by key gave up in a short outage

**Found by** a model that reviewed the fixes to the client.

**How it showed.** With no `--wait`, `wait` and `fetch` of an ended job's key failed if the relay was away for 10 s at
their start.

**Cause.** They asked only once, since a reference may be mistyped.

**Fix.** If the key has led this home to a job, they say what they lack and go on asking.

**Test.** `testing/regressions/client/wait-by-key-gives-up-in-a-short-outage.py`.
