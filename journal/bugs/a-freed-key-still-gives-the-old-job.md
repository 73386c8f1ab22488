# After `forget-keys`, a repeat gave the old job and did not say how to run it

**Found by** a model that tested the operator's tools.

**How it showed.** The reference said that a repeat runs a second job. From the home that had the first, it exited with
0 and the old output.

**Cause.** A home answers a repeated command from its outbox.

**Fix.** That stays, since it is the last guard against a second run when a worker has lost its ledger. The command and
the reference now name `--again`, which makes a new request, and `WORKER/KEY` then leads to the new job. The script that
showed this demanded a run without that word, and was replaced.

**Cost.** None.

**Tests.** `testing/regressions/operator/forgotten-key-still-gives-the-old-job.py`.
