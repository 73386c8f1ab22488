# Under a rate, uploads delay every receipt

**Found by** a model that tested the relay.

**How it shows.** With 40 uploads under `--rate 1MiB`, another job's receipt took 10 s.

**Cause.** Both lanes share one meter.

**Fix.** A control connection pauses only for its own lane's debt, and a bulk one for both lanes'.

**Test.** `testing/regressions/relay/uploads-under-a-rate-delay-receipts.py`.
