# A left cancel that was refused kills a later run of its key

- **Found by.** A model that tested the core. Release 0.3.0 does not have it.
- **How it showed.** A left cancel expired and was refused, and the key was then used. A node came back with its copy of
  the cancel, and the running job was killed.
- **Cause.** `cancel_despite_refusal` cancelled whichever job had the key, each time that the item was read.
- **Fix.** It spares a job whose receipt is later than the refusal.
- **Test.** `testing/regressions/core/refused-left-cancel-kills-a-later-run.py`, and the mutant
  `refused-cancel-stops-a-later-job`.
