# The ID of a left repeat gives `unreachable` from a healthy worker

- **Found by.** A model that tested the core.
- **How it showed.** On another machine, `status` and `cancel` of the ID that a left repeat had printed failed
  after 10 s, and nothing was cancelled. `WORKER/KEY` works.
- **Cause.** The worker's `machine/calls.rs` does not answer `Request(job)` for a settled job, and `find_id` waits
  for an answer.
- **Fix.** The worker answers with the job that the request repeats, if any, and the ID leads to that.
- **Test.** `testing/regressions/core/repeats-id-makes-a-healthy-worker-unreachable.py`.
