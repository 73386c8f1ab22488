# A forked child kept a download's lock, or inherited a held one

**Found by** a model that tested the Python package.

**How it showed.** After a process pool had forked, a cancelled `fetch` never resumed. A child that was forked during
the first TLS dial never connected.

**Cause.** The partial folder's `flock` was given up only by closing it, and the cache of TLS settings was a plain
static.

**Fix.** The folder is unlocked explicitly, and the cache is one for each process.

**Open.** A forked child can still hang, more rarely: at the 23rd try of its script, where it took one or two. The lock
that it inherits now has not been traced, and that script is expected to fail.

**Tests.** `testing/regressions/connectors/fetch-hangs-after-a-fork.py`, and
`testing/regressions/connectors/child-forked-during-a-tls-dial-hangs.py`.
