# A Python client that was open during `rotate-key` cancelled nothing

**Found by** a model that tested the clients.

**How it showed.** Its cancel got no answer and the reagent ran. `wait` never ended, and `history` was empty.

**Cause.** It went on under the old identity, which workers ignore.

**Fix.** Each call first reads the home's identity, and fails if that is another.

**Test.** `testing/regressions/connectors/open-python-client-after-rotate-key.py`.
