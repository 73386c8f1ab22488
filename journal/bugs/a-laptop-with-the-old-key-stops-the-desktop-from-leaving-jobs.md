# A laptop with the old key stopped the desktop from leaving jobs

**Found by** a model that tested the clients.

**How it showed.** After `rotate-key`, a laptop that still had the old key asked a question, and the home was
synchronised. No job could be left, and the next rotation skipped a worker without a name, where the replaced key still ran jobs.

**Cause.** The later card stood, whichever key it was given to. A rotation then believed its "no grant".

**Fix.** Between the cards of two keys, one with a grant stands. A rotation asks every worker whose saved card is another key's.

**What is left.** A client that stays open in the same folder across a rotation can still save its own card there. A job
for that worker is then refused, with the reason, until the worker has been reached once.

**Cost.** A second rotation also needs an answer from, or the removal of, an unnamed worker that gave the earlier key no grant.

**Tests.** `testing/regressions/client/a-laptop-with-the-old-key-stops-the-desktop-from-leaving-jobs.py`.
