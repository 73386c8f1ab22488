# `worker kept` handed out files of zeros

- **Found by.** A model that tested large results.
- **How it showed.** An interrupted run's output was on its way to the mirrors when the worker restarted. `worker kept`
  then copied a file of the right name and length, full of zeros.
- **Cause.** The folder of an inherited interrupted result may hold more than its blob, so it is set aside. That was
  done after its sealed blocks had been given back.
- **Fix.** Its files that the blob holds are deleted first, but only if this disk gave blocks to that blob. A folder
  that is rescued at a start has its holes filled from the blob.
- **Cost.** One more commit for such a job, which `worker kept` may list with 0 bytes.
- **Tests.** `an_interrupted_jobs_folder_is_not_kept_with_holes_after_a_restart` and
  `only_a_folder_that_gave_a_blob_its_blocks_is_pruned` in `crates/worker/tests`, and
  `testing/regressions/results/worker-kept-hands-out-zeros.py`. The rescue at a start has no test of its own.
