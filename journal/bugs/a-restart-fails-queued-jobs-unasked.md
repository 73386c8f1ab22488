# A restart applied an edit that failed queued jobs, with no --force

**Found by** a model that read the code for the causes of other bugs.

**How it showed.** Jobs whose task was removed while the worker was off failed unstarted, and spent their keys.

**Cause.** Only a reload compared the queue with the new tasks.

**Fix.** The edit is applied, so a withdrawn task never runs, but its record says that nobody checked it. A job that
does not fit waits until its task is back, or for `reload --force`.

**Cost.** Such a job holds up its user's later jobs of its task.

**Tests.** The stories `a_job_that_an_edit_at_a_restart_would_fail_waits_for_its_task` and
`a_job_that_an_edit_at_a_restart_would_fail_does_so_when_forced`.
