# `--leave` called the same work "other work"

- **Found by.** A model that reviewed the client's fixes. It was never released.
- **How it showed.** With the worker off, a left job that was repeated with a default written out got `key_taken`. Two such
  pending requests made `WORKER/KEY` ambiguous, and a cancel of one left the other to run.
- **Cause.** The client compared parameters as they were typed.
- **Fix.** Those three checks add the defaults and respell the values, by the worker's own rule (`param::canonical`). Whether
  an earlier job *answers* for another spelling is still the worker's to say, since a default may have changed.
- **Cost.** None.
- **Tests.** `a_default_written_out_is_the_same_work` in `crates/cli/tests/commands`,
  `testing/regressions/client/leave-calls-the-same-work-other-work.py`.
