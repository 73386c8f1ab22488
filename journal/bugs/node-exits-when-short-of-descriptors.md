# A node exits when it has no descriptor for a moment

**Found by** a model that tested the relay.

**How it shows.** It says that its disk failed, just as its log begins a segment. Nothing is lost.

**Cause.** Every error in opening a segment ends the mirror.

**Fix.** The mirror's thread and every background sync wait for a descriptor, so the disk only seems slow. Taking the
error for a full disk would not have covered reads, nor the folder's sync. A worker's loop does not wait, since it may
itself hold the descriptors.

**Test.** `testing/regressions/relay/node-exits-when-short-of-descriptors.py`.
