# Pushed results delay a receipt (open)

**Found by** a model that tested the relay.

**How it shows.** On a slow line, a receipt waited seconds behind two results of 2 MB.

**Cause.** Results of that size are pushed on the control connection.

**Open.** No fix has been tried. Pushes have no window, so they wait in the line's own buffers, where nothing overtakes
them. They belong on the bulk connection, which a waiting client has not yet dialled. That, or pushing less, would slow
[medium results](../medium-results.md) on every healthy line.

**Test.** `testing/regressions/relay/pushed-results-delay-a-receipt.py`, which is expected to fail.
