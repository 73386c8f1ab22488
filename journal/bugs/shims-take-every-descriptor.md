# Shims took every descriptor, so the worker hung or exited

- **Found by.** Models that tested faults of real installations, and the relay.
- **How it showed.** With 128 slots and a hard limit of 128 files, none of 150 short jobs ended. Where the journal
  needed a new file, the worker exited.
- **Cause.** Each shim takes one of the worker's descriptors, and none retires until its job's result is stored, which
  takes more.
- **Fix.** The worker uses only as many slots as leave 256 descriptors, or three quarters of a small limit. The
  scheduler has the same bound, so that no started job waits for a shim.
- **Cost.** Fewer jobs run at once there, while `worker status` still shows the setting.
- **Tests.** `testing/regressions/field/shims-take-every-descriptor-and-no-result-is-stored.py` and
  `testing/regressions/relay/worker-exits-when-jobs-take-its-descriptors.py`.
