# A moving download of one chunk was called stalled

**Found by** a model that tested the relay.

**How it showed.** On a 2 Mbit/s line, `fetch --wait 5s` of 3 MB failed every time.

**Cause.** Such a result comes whole with its listing, and that step reported no progress.

**Fix.** It reports each batch of pieces, and each push.

**Cost.** None.

**Tests.** `testing/regressions/relay/moving-download-is-called-stalled.py`.
