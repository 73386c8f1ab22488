# A left cancel by ID missed a left job

- **Found by.** The model that fixed left cancels in fleets, which changed the code before it had a test.
- **How it showed.** Only in the simulator. A second home of the user knew a left job by its ID alone, and left a cancel for it.
  The returning worker ran the job.
- **Cause.** Cancels are read before requests, and one whose job had no record was dropped.
- **Fix.** Such a cancel waits until its user's left request with that ID has been decided, and cancels it.
- **Cost.** None.
- **Tests.** The story `a_left_cancel_by_id_stops_a_left_job_that_is_read_after_it`, and the mutant
  `a-left-cancel-by-id-awaits-no-job`.
