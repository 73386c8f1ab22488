# A dead former mirror held up a finished run

**Found by** a model that tested results, and one that tested the operator's tools.

**How it showed.** A worker restarted while it sealed a result, some time after a mirror was replaced. The job never
ended.

**Cause.** Sealing went on only once the blob was known to be lost, which needs every former mirror's answer.

**Fix.** After 5 s without a whole copy, the worker seals from the folder. If that lacks something, it goes on waiting,
since the silent mirror may have the only copy, and the job's status says so.

**Cost.** None measured.

**Tests.** `exited_is_sealed_from_its_folder_without_a_silent_mirror`,
`exited_with_no_folder_waits_for_a_silent_mirror`, and
`testing/regressions/results/a-dead-former-mirror-holds-up-a-finished-run.py` and
`testing/regressions/operator/replaced-mirror-hangs-a-result-after-a-restart.py`.
