# An administrator's `rotate-key` needed every node

- **Found by.** A model that reviewed the worker's fixes. It was never released.
- **How it showed.** With one node of three down, and a worker that had not run since the appointment, it waited 30 s
  and changed nothing.
- **Cause.** Only all mirrors together could say that they had no backup of that worker for this key.
- **Fix.** Most of them can, once all that are up have answered.
- **Cost.** A backup that only the absent node has is not saved. Another administrator's still works.
- **Tests.** `testing/regressions/fleet/rotate-key-needs-every-node.py`.
