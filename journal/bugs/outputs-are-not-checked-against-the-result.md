# `outputs` was not checked against the result

- **Found by.** A model that tested the runner.
- **How it showed.** A required file that was a link to a share, or to `$PWD/../tmp`, passed and was not delivered. One
  behind a link inside the result failed the job.
- **Cause.** The check followed links anywhere, but matched only paths that pass through none. A target's `..` was not
  resolved before deciding whether it led into scratch.
- **Fix.** Patterns are matched name by name, through just the links that an archive keeps. Targets are resolved first,
  so scratch that a link leads to is brought in.
- **Cost.** A task that publishes a required output as a link to the outside now fails.
- **Tests.** `declared_outputs_must_be_in_the_result` in `crates/runner/tests/processes`,
  `testing/regressions/runner/required-output-that-is-not-delivered-succeeds.py`.
