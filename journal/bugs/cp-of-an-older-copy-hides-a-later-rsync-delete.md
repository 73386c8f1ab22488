# `cp -a` of an older copy hides a later `rsync --delete`

**Open.** Found by a model that tested [the fix for `--delete`](rsync-with-delete-runs-a-keyless-row-again.md).

**How it shows.** After both commands, a keyless row runs again, as it did before that fix.

**Cause.** By the code, the copy carries the outbox's attribute, and `cp -a` writes the old value back.

**Towards a fix.** Nothing was tried, for lack of time. With the length in the attribute's name, `cp` could only add an old one.

**Test.** `testing/regressions/client/cp-of-an-older-copy-hides-a-later-rsync-delete.py` is expected to fail.
