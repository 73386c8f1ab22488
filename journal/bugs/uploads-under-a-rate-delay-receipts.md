# Under a rate, uploads delay every receipt (open)

**Found by** a model that tested the relay.

**How it shows.** With 40 uploads under `--rate 1MiB`, another job's receipt took 10 s.

**Cause.** Both lanes share one meter.

**Open.** No fix has been tried. A control connection should pause only for its own lane's debt.

**Test.** `testing/regressions/relay/uploads-under-a-rate-delay-receipts.py`, which is expected to fail.
