# Limiting a former owner gave her the worker

**Found by** a model that reviewed the fixes of access.

**How it showed.** `worker allow owner OLGA --task spend`, for a revoked owner who had returned, let her recover the worker's key.

**Cause.** Any local word on that name made an owner.

**Fix.** Once somebody has had the name, that takes `--replace`.

**Test.** `testing/regressions/access/limiting-a-former-owner-gives-her-the-worker.py`.

**Cost.** None known. Still open: if she becomes the owner again as an administrator, she stays it after losing that office.
