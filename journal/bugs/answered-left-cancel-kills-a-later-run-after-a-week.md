# A left cancel that was answered long ago kills a later run of its key

- **Found by.** A model that tested the core. Release 0.3.0 does not have it.
- **How it showed.** A left cancel by key was answered `conflict`. Ten days later the key ran. A node came back with its
  copy of the cancel, or the old messages were replayed, and the job was killed.
- **Cause.** A left cancel by key was exempt from *unknown*, so one whose record had been dropped was judged anew.
- **Fix.** It is exempt only from the check of the epoch. One that may have been dropped stops only a job that was
  accepted before the cancel was made.
- **Tests,** in `testing/regressions/core/`: `answered-left-cancel-kills-a-later-run-after-a-week.py` and
  `replayed-left-cancel-kills-a-later-run.py`.
