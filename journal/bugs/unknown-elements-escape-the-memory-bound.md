# Queued messages kept bytes that `--memory` did not count

**Found by** a model that tested the relay.

**How it showed.** Messages with an unknown element of 250 KB took a node with `--memory 8MiB` past 300 MiB.

**Cause.** Heads and data were views that kept their whole message alive, but only their own lengths were charged.

**Fix.** A `Send` that is under half of its message is copied out of it. A first try copied every small head, which broke
the test that a datagram is decoded without a copy.

**Tests.** `testing/regressions/relay/unknown-elements-escape-the-memory-bound.py`.
