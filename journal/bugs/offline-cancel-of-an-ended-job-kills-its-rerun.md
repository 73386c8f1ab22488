# An offline cancel by key killed that key's rerun

- **Found by.** A model that reviewed the fixes to the worker.
- **How it showed.** FC1 had failed. With no relay, its user cancelled `w/FC1`. After `forget-keys`, the saved cancel
  spent the freed key, or killed its rerun.
- **Cause.** [Another fix](cancel-of-a-forgotten-key-does-nothing.md) saves such a cancel. Any other home always did.
- **Fix.** If keys have been forgotten since a cancel by key was made, it stops no later job that has started.
- **Undone.** At first such a cancel also spent no key and stopped no queued job. The worker knows only when it last forgot
  any key, so an unrelated `forget-keys` then let a cancelled reagent run. The same reviewer found that, and
  `testing/regressions/core/unrelated-forget-keys-voids-a-cancel-by-key.py` shows it.
- **Later.** The worker now knows [when each key was forgotten](offline-cancel-spends-a-freed-key.md).
- **Test.** `testing/regressions/core/offline-cancel-of-an-ended-job-kills-its-rerun.py`. The reviewer's version also wanted
  the saved outcome at once, which is the other bug. This one wants it once the relay is back.
