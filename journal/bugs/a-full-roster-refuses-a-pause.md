# A full roster refused `fleet pause` once its invitations were used

**Found by** a model that tested fleets.

**How it showed.** After 260 of 584 people had joined, the first order failed.

**Cause.** A used ticket was still charged for what using it adds.

**Fix.** Only unused ones are.

**Cost.** None.

**Tests.** `testing/regressions/fleet/full-roster-refuses-a-pause.py`.
