# One job that no longer fitted held up everybody's jobs of its task

- **Found by.** A model that reviewed the worker's fixes. It was never released.
- **How it showed.** After an edit and a restart, other users' jobs waited too, and showed that job's error as their
  reason.
- **Cause.** Its wait was noted as a shortage, which stops a whole task.
- **Fix.** The queue passes over it.
- **Cost.** Its own user's later jobs of that task still wait, since they go in order.
- **Tests.** `a_job_that_waits_for_its_task_holds_up_no_other_user`, and
  `testing/regressions/operator/one-misfit-blocks-everybodys-jobs-of-its-task.py`.
