# A left cancel that was refused cancels a job that is left later

- **Found by.** A model that tested the core. Release 0.3.0 does not have it.
- **How it showed.** A left cancel by key expired and was refused while a node was down. The key was then left in earnest.
  The node came back with its copy of the cancel, and the job ended `cancelled`.
- **Cause.** Every expired cancel by key cancelled its user's left requests, even if it had had its answer.
- **Fix.** Only one that is new to the journal does.
- **Test.** `testing/regressions/core/refused-left-cancel-cancels-a-later-left-job.py`.
