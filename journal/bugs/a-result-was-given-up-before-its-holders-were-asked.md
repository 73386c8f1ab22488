# A result was given up before its holders were asked

**Found by** a model that tested the core, and one that tested the operator's tools.

**How it showed.** A worker that caught up from the witness signed results as `lost`, while both holders were up. Either
the witness had missed a trim, or the backup or `recover --mirror` did not name the holders.

**Cause.** In the first case, a result was let in without its bytes, and a later entry in the same datagram pointed at
that gap as if it were a copy. In the second, only the members of the *old* log were asked, since a trimmed log names
its members near its end.

**Fix.** A pointer at a gap ends the datagram, so the entry is asked for again with its bytes. Before it gives anything
up, the worker reads ahead to the last manifest of the best log, and hears all whom that names. It logs those that it
waits for.

**Cost.** The rest of that log is read twice, but only when no known mirror has a result.

**Tests.** `crates/journal/tests/journal/pointers.rs`; in `testing/regressions/`,
`core/result-lost-with-only-the-workers-disk.py`, `core/recover-with-one-mirror-named-loses-results.py`,
`core/restore-after-two-mirrors-were-replaced-loses-results.py` and
`operator/restore-signs-results-as-lost-that-two-mirrors-hold.py`.
