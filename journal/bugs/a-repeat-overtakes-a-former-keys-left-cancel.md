# A repeat overtook a former key's left cancel

- **Found by.** A model that reviewed the fixes to fleets.
- **How it showed.** On a slow line, the new identity's sheet released the job before the worker had read its cancel.
- **Cause.** Starts waited for the left cancels, but releases did not.
- **Fix.** Until they are read, the repeat of a suspended job gets "not now".
- **Tests.** `fleet/a-repeat-overtakes-a-former-keys-left-cancel.py`.
- **Cost.** That wait.
- **An unsteady script.** It failed 9 of 30 runs, five at once on four cores, as the wanted row never started. Its one `batch --wait 20s` had ended
  while the worker still said "not now", so nothing released that row. It now repeats the sheet until both rows are answered.
