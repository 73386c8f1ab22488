# A node exits when it has no descriptor for a moment (open)

**Found by** a model that tested the relay.

**How it shows.** It says that its disk failed, just as its log begins a segment. Nothing is lost.

**Cause.** Every error in opening a segment ends the mirror.

**Open.** No fix has been tried. It should wait, as for a full disk.

**Test.** `testing/regressions/relay/node-exits-when-short-of-descriptors.py`, which is expected to fail.
