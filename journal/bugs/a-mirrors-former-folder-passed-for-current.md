# A former folder passed for current

**Found by** a model that tested the operator's tools.

**How it showed.** A node was moved to another path on one machine, and later went back to its former folder. It voted at
once, and a fleet's key ran twice. A worker's former folder likewise began a new epoch with no pause.

**Cause.** A memo is named by its folder's path, so the former folder kept one that matched it.

**Fix.** A mirror that opens drops the memo of the last other folder that had its address. And a worker's memo no longer
spares it [the pause](a-cut-off-original-runs-its-copys-job-again.md).

**Not covered.** A mirror that ran on another machine meanwhile, if this one has not rebooted.

**Tests.** `a_folder_is_doubted_once_its_copy_has_run_at_another_path`; in `testing/regressions/operator/`,
`node-back-on-its-former-disk-votes.py` and `former-folder-of-a-moved-worker-skips-the-pause.py`.
