# `rsync --delete` ran a keyless row again

It was on the list of known bugs.

**How it showed.** An older copy of a home was synchronised over it with `--delete`, and `batch` ran a row once more.

**Cause.** Every file that told of the newer requests was gone.

**Fix.** Each sync notes the segment's name and length in an extended attribute of `outbox`. A home that lacks so much makes no request
until the file is back, or `repair` has given it up. The attribute is named for the folder's inode and birth, since `cp -a` copies it,
perhaps later than the files. A file outside the home was the other option. Containers and clusters often have no such place that lasts.

**Cost.** Four system calls for each sync, which were not timed. A restore in place now needs `repair`.

**Since replaced.** [Workers remember rows](../workers-remember-rows.md), and the attribute is only read. It had missed Windows, a file system without such attributes, `rsync -X`, [`cp -a`](cp-of-an-older-copy-hides-a-later-rsync-delete.md), and requests that were made on another machine's disk.

**Test.** `testing/regressions/limits/rsync-with-delete-runs-a-keyless-row-again.py`.
