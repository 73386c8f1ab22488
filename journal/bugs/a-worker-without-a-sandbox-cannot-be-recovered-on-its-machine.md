# A worker without a sandbox could not be recovered on its machine

- **Found by.** A model that tested the operator's tools.
- **How it showed.** `worker recover` asked for `sandbox = false`, which there was nowhere to set.
- **Cause.** A recovery started its runner with the default settings, before it had read the journal's.
- **Fix.** It asks for no sandbox, since it starts no task.
- **Cost.** None.
- **Tests.** `testing/regressions/operator/a-worker-without-a-sandbox-cannot-be-recovered-on-its-machine.py`.
