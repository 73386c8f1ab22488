# `rotate-key` during a lab's outage voided a left cancel

- **Found by.** A model that tested the known bugs.
- **How it showed.** The lab's mirrors were silent, so the command saw nothing left. The cancelled reagent ran.
- **Cause.** The worker obeyed no cancel of the old key.
- **Fix.** [The job is held](a-left-cancel-is-dropped-when-its-laptop-is-replaced.md) until its user cancels or releases it.
- **Tests.** `known/rotate-key-during-a-labs-outage-voids-a-left-cancel.py`, and the mutants `a-former-keys-cancel-is-dropped` and
  `a-repeat-ends-a-hold`.
- **Cost.** The job keeps its key until then.
