# A saved cancel spent a key that had been freed since

- **Found by.** A model that reviewed the fixes to the worker.
- **How it showed.** FC1 had failed, and its user cancelled `w/FC1` in an outage. After `forget-keys`, the saved cancel spent
  the key again, or stopped its queued rerun.
- **Cause.** The worker knew only [when it last forgot any key](offline-cancel-of-an-ended-job-kills-its-rerun.md).
- **Fix.** It notes the time for each key, from the records that it already had. A cancel by key that is over 2 s older than
  that gets `unknown`. The answer has no record, so a copy on the mirrors is still obeyed.
- **Where it still acts.** If it was left, since it may be meant for a rerun that was left before the key was freed, and requests
  carry no date that would tell. Likewise under another letter case, or if a restart no longer finds the key in the log. No reagent is used then.
- **Cost.** A cancel that was never confirmed does not stop a rerun that was sent before its key was freed. Its user is told.
- **Tests.** `offline-cancel-spends-a-freed-key.py` and `offline-cancel-stops-a-queued-rerun.py` in `testing/regressions/core/`,
  and the mutants `saved-cancel-spends-a-freed-key` and `freed-key-voids-a-left-cancel`.
