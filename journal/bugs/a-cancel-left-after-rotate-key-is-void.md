# A cancel that was left after `rotate-key` was void

- **Found by.** A model that tested access.
- **How it showed.** A second machine, with the old key, was told that its cancel was left. The reagent ran.
- **Cause.** The mirrors go by the worker's last policy, and the worker by the roster.
- **Fix.** [The job is held](a-left-cancel-is-dropped-when-its-laptop-is-replaced.md) until its user cancels or releases it.
- **Tests.** `access/a-cancel-left-after-rotate-key-is-void.py`, and the mutants `a-former-keys-cancel-is-dropped` and
  `a-repeat-ends-a-hold`.
- **Cost.** The job keeps its key until then. The new key still cannot leave anything until that worker has run.
