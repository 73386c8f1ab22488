# Small results took the room that a running reagent was promised

**Found by** a model that tested large results.

**How it showed.** A sweep of 90 KB results filled the disk under a run with a `reserve`, which failed with its key
spent.

**Cause.** A job with an inline result skipped the account of space.

**Fix.** It is promised the size of its task's results, and starts only if that fits beside all other promises. With no
other promise it starts as before.
A request with inline inputs is accepted on the same terms.

**Cost.** On a tight disk, small jobs wait for the room that a run [has yet to
write](a-run-that-has-written-its-room-shuts-out-small-jobs.md).

**Tests.** The story `a_small_job_does_not_take_the_room_of_a_run`, and
`testing/regressions/results/small-results-take-a-runs-room.py`.
