# A forked child kept a download's lock, or inherited a held one

**Found by** a model that tested the Python package.

**How it showed.** After a process pool had forked, a cancelled `fetch` never resumed. A child that was forked during
the first TLS dial never connected.

**Cause.** The partial folder's `flock` was given up only by closing it, and the cache of TLS settings was a plain
static.

**Fix.** The folder is unlocked explicitly, and the cache is one for each process.

That left two locks, which gdb showed in hung children. PyO3 sets up its conversion of a `timedelta` at the first use, and
lets other threads run meanwhile, so the module now does that on import. And the cell that holds each process's values was
itself made under a lock, so it and the clock's origin now use none. Before, a child hung at the second try. With only the
first change, 3 runs of 4 hung within 149 tries. With both, none did in 4,172 tries of 12 children each.

**Tests.** `testing/regressions/connectors/fetch-hangs-after-a-fork.py`, and
`testing/regressions/connectors/child-forked-during-a-tls-dial-hangs.py`.
