# A passing error at a start interrupted a finished run

- **Found by.** A model that tested failing disks.
- **How it showed.** One call on a finished job's folder failed as the worker started. The job was `interrupted`, with
  its whole output.
- **Cause.** Any error in taking the fingerprint counted as a changed folder.
- **Fix.** Unless the error is a lasting one, the exit stays for the next look.
- **Cost.** A job whose folder never reads again stays `running` until that folder is moved away.
- **Tests.** `testing/regressions/stress/a-passing-error-at-a-start-interrupts-a-finished-run.py`.
