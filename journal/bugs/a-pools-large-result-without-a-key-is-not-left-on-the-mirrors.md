# A pool's large result without a key is not left on the mirrors

**Found by** a model, testing pools.

**How it showed.** With the pool's host off, a user's second machine could not fetch a finished large result that had no key.

**Cause.** A worker tells a large result by its own blobs, and a pool has none. So it took the result for a small one, and made no deposit once one machine had the outcome.

**Fix.** The pool tells its mailbox of each result that stays on a member. That is not stored, since a restart makes every deposit that was still due.

**Cost.** One deposit for each such job, whose outcome waits for it as a worker's does.

**Test.** `pools/a-pools-large-result-without-a-key-is-not-left-on-the-mirrors`.
