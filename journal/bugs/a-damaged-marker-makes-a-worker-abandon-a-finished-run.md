# A damaged marker made a worker abandon a finished run

- **Found by.** A model that tested failing disks.
- **How it showed.** One bit of `run-folder-of` rotted. The worker went to `w.jobs2`, and signed a finished run
  `interrupted`.
- **Cause.** The address was compared as text, so damage passed for another worker's name.
- **Fix.** The address is parsed, which checks its checksum. A worker mends the marker of the run folder that it names,
  and refuses to start if another worker's folder names that too.
- **Cost.** None.
- **Tests.** `testing/regressions/stress/a-damaged-marker-makes-a-worker-abandon-a-finished-run.py`.
