# A clone of a lab's own mirror goes unnoticed

**Found by** the model that fixed [cloned nodes](cloned-nodes-were-one-mirror.md), and reproduced on real processes by
another.

**How it shows.** A lab's only mirror was cloned, and both ran. A key ran, the original was restarted, and the worker
was recovered. The key ran again.

**Cause.** Both have one address, and the worker talks to whichever connected last. Only nodes compare their mirrors'
keys, and each store matches its own machine's memo.

**Fix.** Such a mirror calls its own address every second. If another process answers and proves the key, both count as
restored. Restored mirrors no longer vouch for a journal, so a worker that has only those waits for its owner.

Stopping one of the two, as nodes do, was rejected: booting a backup for a minute would take the real mirror down.

**Not covered.** A clone that runs only while the original is off, or beside it for under a second.

**Tests.** `only_a_live_process_with_the_same_key_is_a_twin`, and
`testing/regressions/field/clone-of-a-labs-own-mirror-lets-a-key-run-twice.py`, in which the owner now ends the first pause.
