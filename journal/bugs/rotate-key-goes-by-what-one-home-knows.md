# `rotate-key` goes by what one home knows

**Found by** the models that fixed [left cancels](a-new-identity-voids-a-left-cancel.md) and [stranded
workers](a-change-of-key-strands-a-worker.md), and reproduced on real processes by another.

**How it shows.** A laptop left a cancel, the desktop changed keys, and the reagent ran. And after an administrator
changed keys, she could not recover a dead worker that had moved to a mirror which her home had never met.

**Cause.** The command looks for open cancels only in its own outbox, and for workers' keys only on the mirrors that its
home knows.

**Open.** It could ask the mirrors for left cancels, and follow a worker's redirect.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `connectors/rotate-key-voids-another-machines-left-cancel.py`
- `fleet/rotate-key-strands-a-worker-on-mirrors-that-the-home-never-met.py`
