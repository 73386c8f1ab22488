# A worker that knows its journal went back starts the backup's queue again

- **Found by.** A model that tested the operator's tools.
- **How it showed.** A worker and its only node were restored from one backup, with no reboot. The worker paused its reagents,
  but started another queued job that had run since the backup, and signed a second outcome.
  The pause now holds every task, so the job starts again only when the owner ends the pause without cancelling it.
- **Cause.** When the log is behind the memo, the epoch stays, so `recover_job` queues an accepted job again.
- **Fix.** A start that ends up behind the memo begins a new epoch, so the backup's queue ends `interrupted`.
- **Test.** `testing/regressions/operator/worker-that-knows-it-went-back-reruns-its-queue.py`, and the mutant
  `worker-that-went-back-keeps-its-epoch`.
