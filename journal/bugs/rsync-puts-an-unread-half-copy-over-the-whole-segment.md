# `rsync -u` put an unread half copy over the whole segment

It was on the list of known bugs.

**How it showed.** `cp` of a home broke off, and the home was synchronised before any command had run on the copy. Jobs were lost on both machines.

**Cause.** The half was dated later than the whole, and an old segment has no second copy to mend it from.

**Fix.** A segment that loses its copy, or is abridged, is read through and then dated ten years ahead. So the whole replaces the half.
Keeping every copy would have doubled the outbox.

**Cost.** Each segment is read and synchronised once more, and `tar` may warn of its date.

**Since replaced.** The dates did nothing for older segments, or against tools that ignore them, and they misled backups. No file is dated ahead
any more, and [`repair` brings the jobs back from the workers](../workers-remember-rows.md).

**Test.** `testing/regressions/limits/rsync-puts-an-unread-half-copy-over-the-whole-segment.py`.
