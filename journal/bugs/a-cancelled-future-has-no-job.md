# A future's state was not its job's

**Found by** a model that tested 0.6.0, on real processes.

| Script in `testing/regressions/connectors` | Cause | Fix |
|---|---|---|
| `a-cancelled-future-has-no-job` | Only a job that ended set `future.job`. | A call that was never saved gets one that did not start. One that the executor has lost gets one that may have. |
| `shutdown-with-cancel-futures-kills-running-jobs` | It cancelled every open future. | It cancels only what is queued, and the worker says which that is. |
| `the-executor-runs-out-of-files-for-large-arrays` | Each value was downloaded as soon as its job ended. | Eight at a time, oldest first. |
| `a-long-standard-error-hides-a-futures-traceback` | A job has no `stderr` beyond 64 KiB. | The end of its log is read. |

**Cost.** After `shutdown(wait=False, cancel_futures=True)`, a future is cancelled only once the worker has answered.
