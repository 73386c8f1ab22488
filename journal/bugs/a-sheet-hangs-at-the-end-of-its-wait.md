# `batch --out --wait` hung at the end of its wait

**Found by** a model that checked recorded histories.

**How it showed.** A second machine collected a sheet. The command stood still after some 700 of 900 rows, and ignored
signals.

**Cause.** The outbox's fair lock was handed to a save that the report was not polling, while the report waited behind
it.

**Fix.** Each turn at the outbox queues in a task of its own.

**Cost.** One task for each turn.

**Tests.** `a_caller_who_is_not_polled_holds_up_no_other`,
`testing/regressions/history/a-sheet-hangs-at-the-end-of-its-wait.py`.
