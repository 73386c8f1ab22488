# `USER` and `LOGNAME` were not the worker's account

- **Found by.** A model that tested the runner.
- **How it showed.** In a container they were unset, and under a supervisor they named another account.
- **Cause.** They were copied from the worker's environment.
- **Fix.** They come from the account database, or are the account's number.
- **Cost.** None.
- **Tests.** `a_task_knows_its_account` in `crates/runner/tests/processes`,
  `testing/regressions/runner/user-and-logname-are-not-the-workers-account.py`.
