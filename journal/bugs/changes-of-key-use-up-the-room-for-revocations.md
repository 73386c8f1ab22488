# Changes of key use up a roster's room for revocations

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** In a full roster, 130 members each changed their key 14 times. `fleet revoke` then failed, and blamed
the mirrors.

**Cause.** Each change adds an address to the roster, and the administrator's next write takes them all in, beyond the
192 KiB that a mirror accepts.

**Open. A lead.** A write that only takes access away could leave the new addresses out, since readers find them in the
registers anyway.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `fleet/rotations-use-up-the-room-for-revocations.py`
