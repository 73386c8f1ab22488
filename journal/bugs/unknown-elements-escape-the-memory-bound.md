# Queued messages kept bytes that `--memory` did not count

**Found by** a model that tested the relay.

**How it showed.** Messages with an unknown element of 250 KB took a node with `--memory 8MiB` past 300 MiB.

**Cause.** Heads and data were views that kept their whole message alive, but only their own lengths were charged.

**Fix.** A part is a view only if it is at least seven eighths of its message, and is copied otherwise. That also covers
one small head that outlives the rest of a batch.

**Cost.** A copy of each small head.

**Tests.** `testing/regressions/relay/unknown-elements-escape-the-memory-bound.py`.
