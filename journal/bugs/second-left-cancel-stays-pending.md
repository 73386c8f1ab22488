# A repeated left cancel stayed pending after it was obeyed

- **Found by.** A model that reviewed the fixes to the worker. No release has it.
- **How it showed.** `cancel w/FC1 --leave` was typed twice. The worker ran, obeyed, and was switched off. `wait` on the second
  cancel's ID exited with 14.
- **Cause.** Each command had begun to make a cancel of its own. Later ones become aliases, whose answers were deposited only for
  requests to run.
- **Fix.** A left cancel that becomes an alias gets a deposit too. It is obeyed before that, so nothing can overtake it meanwhile.
- **Test.** `testing/regressions/core/second-left-cancel-stays-pending.py`.
