# A home answers for a key that was freed

**Found by** a model that tested the operator's tools, and the one that fixed the look-up of keys.

**How it shows.** After `forget-keys`, a plain repeat from the first home exited with 0 and the old job. Offline, `fetch
WORKER/KEY` did too, although the key had run again from a laptop.

**Cause.** A home answers a repeat from its outbox, and a key too if nobody else does.

**Open.** The first is [kept on purpose](a-freed-key-still-gives-the-old-job.md), as the last guard against a second
run, and `--again` lifts it.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `operator/plain-repeat-of-a-forgotten-key-gives-the-old-job.py`
- `client/freed-key-gives-the-old-job-offline.py`
