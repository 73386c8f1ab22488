# A key ran again after a reload had added `require_key`

- **Found by.** A model that tested fleets.
- **How it showed.** The reload exited with 0 while the coordinator was off. The worker was stopped, and the task's earlier key ran on
  another.
- **Cause.** The reload was answered after its commit, and did not wait for the upload that it made due.
- **Fix.** The setting applies at once, and the answer waits up to 20 s for the upload. Without it the command exits with 14, and says what
  can still run.
- **Tests.** `fleet/a-key-runs-again-after-a-reload-has-added-require-key.py`.
- **Cost.** Such a reload takes longer. An edit that a start applies has no command to fail, so its keys stay open until the upload.
