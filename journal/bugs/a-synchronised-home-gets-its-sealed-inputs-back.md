# A synchronised home got its sealed inputs back

**Found by** a model that tested the clients.

**How it showed.** An upload spanned a synchronisation. The next one brought the sealed inputs back, and both machines kept them.

**Cause.** They were deleted once, at the receipt. The sweep knew no job in history, and so waited for 14 days.

**Fix.** History finds a request by its inputs too. A process's first turn at a segment deletes the inputs whose requests
are all past needing them. Those of an unknown request wait as before, since it may be on its way.

**Cost.** Each command lists the spool, and opens the history if that is not empty.

**Tests.** `testing/regressions/client/a-synchronised-home-gets-its-sealed-inputs-back.py`.
