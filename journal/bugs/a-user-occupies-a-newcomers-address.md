# A user could rotate to somebody else's keys

**Found by** a model that tested the known issues.

**How it showed.** Bob's own client named Carol's public keys. Her `join` then failed.

**Cause.** Nothing proved that the new key was held.

**Fix.** The new key signs the worker's address and the grant.

**Cost.** A change of protocol.

**Tests.** The simulator's change of key, with the mutant `a-new-key-need-not-sign`, and
`testing/regressions/promises/a-user-occupies-a-newcomers-address.py`.
