# A renewed user cannot collect while the worker is off (open)

- **Found by.** A model that reviewed the worker's fixes.
- **How it showed.** A grant was renewed after its worker went off. Past the old end, `fetch` exited with 14 until the
  worker was back.
- **Cause.** The mirrors [obey each reader's end](an-expired-grant-reads-while-its-worker-is-off.md), which only the
  worker can move. They cannot read the roster's grants.
- **Fix.** None. It needs a renewal that an administrator signs for the mirrors. Undoing the earlier fix would let
  expired grants read, which is worse.
- **Cost.** Time only: the result is kept, and is served once the worker has run or been recovered.
- **Tests.** `testing/regressions/fleet/renewed-user-cannot-collect-while-the-worker-is-off.py`, which is expected to
  fail.
