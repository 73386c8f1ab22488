# A restored mirror outvoted a left cancel

- **Found by.** A model that tested the core.
- **How it showed.** One mirror missed the cancel, and another was restored from before it. The worker started the reagent before it had
  read the third.
- **Cause.** Any majority counted as having been read, and a mirror's doubt ended once its log was level, although its items were not.
- **Fix.** While a member doubts its store, every member that is not lost must be read. After a restore that holds all jobs, and after a
  reboot only reagents. The manifest keeps the doubt until then, and the mirror is told that it is level only once it has that entry.
- **Tests.** `core/restored-mirror-outvotes-a-left-cancel.py`, and the mutant `a-restored-mirror-counts-for-left-cancels`.
- **Cost.** If a member falls silent with items unread at such a time, those jobs wait until it is back or given up.
