# `cp -a` of an older copy hides a later `rsync --delete`

Found by a model that tested [the fix for `--delete`](rsync-with-delete-runs-a-keyless-row-again.md).

**How it shows.** After both commands, a keyless row runs again, as it did before that fix.

**Cause.** By the code, the copy carries the outbox's attribute, and `cp -a` writes the old value back.

**Fix.** [The worker remembers the row](../workers-remember-rows.md), so the loss need not be noticed.

**Test.** `testing/regressions/client/cp-of-an-older-copy-hides-a-later-rsync-delete.py`.
