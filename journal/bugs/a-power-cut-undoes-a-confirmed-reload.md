# A power cut undid a confirmed reload

**Found by** a model that tested under failing disks.

**How it showed.** The power failed 3 s after `worker reload`. A queued reagent then ran with the old task, or the
worker did not start.

**Cause.** Nothing synced the edited `worker.toml`, so its old text came back and passed for a new edit.

**Fix.** The worker syncs that file, its includes and their folders as it reads them. The error for a torn file names
`worker.toml.applied`.

**Cost.** A few syncs at each start and reload.

**Tests.** `testing/regressions/stress/a-power-cut-undoes-a-confirmed-reload.py`.
