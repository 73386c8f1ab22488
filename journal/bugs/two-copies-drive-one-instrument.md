# Two copies of a worker drive one instrument at once

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** A task with one slot and no `require_key` was running. Its worker was cut off and recovered elsewhere,
or its machine was cloned with its ID. The copy started the next job while the first still ran.

**Cause.** The original kills its tasks only once a mirror shows it the rival, which a cut prevents. The copy rests for
4 s at most, and not at all if its disk and machine look like the original's.

**Open. A lead.** A copy that cannot see the lost job's processes end could pause that task until `worker resume`. The
rest could be skipped only on the same boot with the shim seen dead, which costs 4 s after a power cut.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `core/copy-and-cut-off-original-drive-one-instrument.py`
- `core/cloned-machine-skips-the-rest.py`
