# A healed reboot pauses reagents after a later disk

**Found by** a model that tested the core.

**How it showed.** An absent worker returned with a gap, although the mirrors had long since healed the reboot that it had seen.

**Cause.** It still wanted the word of a member whose disk had been replaced since.

**Fix.** Mirrors hand over only once every member that is not lost has answered. So after such a handover, the worker no longer awaits one
that has left.

**Test.** `testing/regressions/core/a-healed-reboot-pauses-reagents-after-a-later-disk.py`.
