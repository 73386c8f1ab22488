# A slow clock that was put right voided left jobs and cancels

- **Found by.** A model that tested the core.
- **How it showed.** After one boot with a clock that was a year slow, fresh left jobs and invitations had expired, and a left cancel spared
  its reagent.
- **Cause.** The start made up for the year, and the clock's correction then added it again. Only a jump that was followed by a step back
  was forgiven.
- **Fix.** A jump that freshly read mirrors deny is also forgiven as far as earlier steps back are unaccounted for. The journal keeps the
  last 1,024 such skips, and invitations heed them. See [the design](../worker-time.md).
- **Tests.** `core/slow-clock-that-is-put-right-voids-left-jobs-and-cancels.py`, and the mutant `a-slow-boot-counts-twice`.
- **Cost.** A host that hides time can have requests accepted late by those steps, once.
