# A change of key after a recovery froze the last release's rosters

**Found by** a model that reviewed the fixes of access.

**How it showed.** A person whose joining a recovery had missed ran `rotate-key`. A worker of the last release then took no
further entry, not even a revocation.

**Cause.** [An earlier fix](a-recovery-undoes-rotate-key-with-an-honest-relay.md) eased a rule that every reader of the log
checks, so older readers refused the entry.

**Fix.** The coordinator orders such a change as an orphan of its own, which they accept.

**Test.** `testing/regressions/access/rotate-key-after-a-recovery-freezes-the-last-releases-rosters.py`.

**Cost.** None known.
