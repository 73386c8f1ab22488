# A job succeeded although the work that it left was stopped

- **Found by.** A model that tested the runner. A model that checked the promises reproduced the known case of the
  daemon.
- **How it showed.** A task started its work in the background and exited. The job succeeded without its file when a
  cancel or the timeout killed that work, when the work was detached and idle for 10 s, when its main thread had ended,
  and when `linger` ran out while a full disk blocked it.
- **Cause.** The first end won, which was the exit with 0. Whether a stop did harm was then guessed from `/proc`, which
  describes only the main thread, and what could not be read counted as idle.
- **Fix.** A cancel, kill or timeout overrides that exit. Any stop fails the job, unless `linger` ran out on processes
  that were seen to be idle. Any live thread speaks for its process, an unreadable tree counts as being written, and
  `linger` stands still while logs cannot be saved.
- **Cost.** A task that leaves a daemon now fails after 60 s unless it sets `linger`.
- **Tests.** `a_cancel_kill_or_timeout_of_leftovers_is_no_success`,
  `an_idle_process_is_waited_for_even_if_it_has_let_go`, `linger_excuses_no_process_that_is_at_work`,
  `a_leftover_whose_main_thread_has_ended_is_seen` and `linger_stands_still_while_logs_cannot_be_saved` in
  `crates/runner/tests/processes`, `testing/regressions/runner/cancel-or-timeout-of-leftovers-succeeds.py`,
  `testing/regressions/promises/a-detached-writer-is-stopped-and-the-job-succeeds.py`,
  `testing/regressions/runner/leftover-whose-main-thread-ended-is-killed-silently.py`,
  `testing/regressions/runner/full-disk-and-linger-cut-a-log-that-succeeds.py`. The mutants
  `earlier-exit-overrules-a-cancel` and `earlier-exit-overrules-a-timeout`.
