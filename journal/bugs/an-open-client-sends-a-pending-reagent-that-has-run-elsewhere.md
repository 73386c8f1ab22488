# An open client sent a pending reagent that had run elsewhere

**Found by** a model that tested the clients.

**How it showed.** A Python client or a sheet waited for a worker that was off. The laptop ran that key on another worker, and its
files arrived. The first worker returned, and ran it too.

**Cause.** The home was checked only when a call began to send, and leave to send was for good.

**Fix.** There is [one check where requests are sent](../the-check-before-sending.md). The wait for that job ends with
`other_worker`, and a sheet's other rows go on.

**Cost.** See that page.

**Test.** `testing/regressions/client/an-open-client-sends-a-pending-reagent-that-has-run-elsewhere.py`.
`a-waiting-sheet-sends-a-pending-reagent-that-has-run-elsewhere.py` is beside it.
