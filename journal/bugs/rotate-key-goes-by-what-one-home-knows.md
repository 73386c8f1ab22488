# `rotate-key` goes by what one home knows

**Found by** the models that fixed [left cancels](a-new-identity-voids-a-left-cancel.md) and [stranded
workers](a-change-of-key-strands-a-worker.md), and reproduced on real processes by another.

**How it shows.** A laptop left a cancel, the desktop changed keys, and the reagent ran. And after an administrator
changed keys, she could not recover a dead worker that had moved to a mirror which her home had never met.

**Cause.** The command looks for open cancels only in its own outbox, and for workers' keys only on the mirrors that its
home knows.

**Fix.** It first locates the mirrors of each fleet's worker, as a search does. Their answers also say whether they keep an
item of this user. If one does and the worker is silent, the rotation is refused. Obeying the old key instead would let its
thief cancel reagents.

**Cost.** Up to 3 s while a mirror is silent. A thief who leaves an item for a worker that is off delays the rotation, and
the error says to have the key revoked. Anybody may ask a mirror whether a user has left something, which the relay sees anyway.

**Not covered.** An item that only silent mirrors have. Waiting for them would let one lab's outage bar every rotation.

**Tests,** in `testing/regressions/`:

- `connectors/rotate-key-voids-another-machines-left-cancel.py`
- `fleet/rotate-key-strands-a-worker-on-mirrors-that-the-home-never-met.py`
