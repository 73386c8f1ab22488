# A lying relay takes a journal off the lab's own mirrors

**Found by** a model that tested the core.

**How it showed.** A relay listed a lab's mirrors as its nodes before `worker mirrors --use`, and later as draining. They handed the journal
to the host's mirrors, which could then have a reagent run twice.

**Cause.** A set is the lab's only if a seat has no node's name, and `--use` kept the names of mirrors that were members already. A lab's
mirror also believed a list that named it.

**Fix.** The worker hands such a set over to the same mirrors without the names. `sealrun mirror` takes no list for its pool, so it neither
proposes nor signs a move that the worker has not signed.

**Test.** `testing/regressions/core/a-lying-relay-takes-a-journal-off-the-labs-own-mirrors.py`.
