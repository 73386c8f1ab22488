# A key from before `require_key` runs again once its task is renamed

- **Found by.** A model that tested the core.
- **How it showed.** FC1 ran, its task gained `require_key`, and was later renamed. A colleague's FC1 then ran again.
- **Cause.** Such a key counted for everyone only while the present settings had a task of that name with `require_key`.
- **Fix.** It also counts if the task once had `require_key` and is gone.
- **Test.** `testing/regressions/core/earlier-key-runs-again-after-its-task-is-renamed.py`, and the mutant
  `earlier-keys-go-with-their-task`.
