# An open client ran a reagent on the worker that a name used to mean

**Found by** a model that tested the clients.

**How it showed.** While a notebook's client was open, the command line gave the name `seq` to another worker. The
notebook's next job ran on the old one.

**Cause.** The home was read again only for a name that was missing. A client that had missed a whole segment also never
learnt of a removal.

**Fix.** The home is read before each name is resolved, and the names are taken afresh after such a gap.

**Cost.** One reading of the outbox, without its lock, for each call that names a worker.

**Tests.** `a_name_that_another_process_has_removed_is_gone_even_across_rolls`, and
`testing/regressions/client/open-python-client-sends-to-the-worker-that-a-name-used-to-mean.py`.
