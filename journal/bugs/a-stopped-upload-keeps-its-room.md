# An upload that had stopped kept all its room

**Found by** the developers, and reproduced on real processes by a model.

**How it showed.** Under 300 KB from a worker that then vanished held 220 MB of a mirror's room, and another's result waited.

**Cause.** A mirror promises a blob all its room at the first piece, and never took that back.

**Fix.** After 20 s without a piece, others may have the disk's room. The pieces stay, and the rest must fit again as a
whole. A first try also gave back the worker's own quota, which the simulator's check of promises refused.

**Cost.** A result whose line breaks for longer may find its room taken, and then waits on its worker.

**Test.** `testing/regressions/results/first-piece-of-a-result-keeps-all-its-room.py`.
