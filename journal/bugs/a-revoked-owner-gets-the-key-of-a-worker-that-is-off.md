# A revoked owner got the key of a worker that was off

**Found by** a model that tested access.

**How it showed.** After `fleet revoke` or `fleet invite --replace`, `worker recover` on the owner's old laptop got the worker's
secret key.

**Cause.** Only an administrator's backup was checked against the bulletins.

**Fix.** A read's question names the reader, and each word has the last revocation of them that its mirror knows. A backup needs
the words of most of the relay's mirrors.

**Test.** `testing/regressions/access/a-revoked-owner-gets-the-key-of-a-worker-that-is-off.py`.

**Cost.** Rebuilding a fleet's worker needs most of the relay's nodes, even for its owner.
