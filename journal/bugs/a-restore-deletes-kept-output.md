# A restore deleted kept output

- **Found by.** The model that fixed the other losses at a restore.
- **How it showed.** A reagent's output passed `max_output`, and was kept. After `rsync -a --delete` of an older backup,
  it was gone.
- **Cause.** It was set aside in the worker's folder.
- **Fix.** It is set aside in the run folder's `left`, as it already was under the systemd unit. What an earlier release
  kept is still listed where it is.
- **Cost.** A backup of the worker's folder no longer has kept output.
- **Tests.** `testing/regressions/runner/a-restore-deletes-kept-output.py`.
