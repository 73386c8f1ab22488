# After `forget-keys`, a cancel by key is dropped in the home that has the first job

- **Found by.** A model that tested the core.
- **How it showed.** A forgotten key was queued again from a laptop. `cancel w/FC1 --leave` on the desktop said that
  the job had ended and left nothing, and the reagent ran. Such a cancel does not free a fleet's claim either.
- **Cause.** `to_cancel` in `core/keys.rs` takes any own job that may have started, even one that is over, so no
  `CancelKey` is made.
- **Fix.** Only an open job, or one that the worker has just named, stands for the key. So while the worker is off, the
  cancel of an ended job's key is `pending`.
- **Test.** `testing/regressions/core/cancel-of-a-forgotten-key-does-nothing.py`.
