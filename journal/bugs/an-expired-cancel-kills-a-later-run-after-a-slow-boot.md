# An expired cancel kills a later run if a clock has been slow

**Found by** a model that tested the fixes to clocks and the relay.

**How it showed.** A reagent ended `cancelled` after it had started.

**Cause.** [Our fix](a-left-cancel-is-refused-under-a-fast-clock-and-its-reagent-runs.md) obeyed a doubtful cancel in full. And a jump that was already forgiven was taken off again.

**Fix.** A doubtful cancel only spends an unused key, and a jump counts once.

**Cost.** None.

**Test.** `testing/regressions/core/an-expired-cancel-kills-a-later-run-after-a-slow-boot.py`.
