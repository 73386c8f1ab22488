# A clone of a lab's own mirror goes unnoticed

**Found by** the model that fixed [cloned nodes](cloned-nodes-were-one-mirror.md), and reproduced on real processes by
another.

**How it shows.** A lab's only mirror was cloned, and both ran. A key ran, the original was restarted, and the worker
was recovered. The key ran again.

**Cause.** Both have one address, and the worker talks to whichever connected last. Only nodes compare their mirrors'
keys, and each store matches its own machine's memo.

**Open.** Three mirrors with one clone were not tried.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `field/clone-of-a-labs-own-mirror-lets-a-key-run-twice.py`
