# A retry ran an analysis that was still running on another worker

**Found by** a model that tested 0.6.0, on real processes.

**How it showed.** A key failed on one worker, and was sent to a second. While it ran there, `--retry-failed` or `--replace` started it on the first too.

**Cause.** `check_moves` passed any request whose key was spent on its own worker, since that starts nothing. A replacement does.

**Fix.** A new replacement is checked like a new key.

**Cost.** A sheet with such a row is refused until that job has ended.

**Tests.** The script of this name, and `no_job_is_replaced_while_its_work_is_open_on_another_worker`.
