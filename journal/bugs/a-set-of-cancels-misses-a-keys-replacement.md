# Jobs started after their keys or their sheet had been cancelled

**Found by** a model that tested 0.6.0, on real processes.

| Script in `testing/regressions/client` | How it showed | Cause |
|---|---|---|
| `a-set-of-cancels-misses-a-keys-replacement` | "2 cancelled before the start", and both reagents started. | The home turned each key into the job that it had saved, which another machine had replaced. |
| `a-sheets-cancel-misses-retries-that-are-yet-to-be-sent` | Another terminal went on sending retries. | A key whose job was over left no record of its cancel. |
| `another-machine-cannot-cancel-a-sheet-that-has-grown` | Rows without keys ran. | The worker knew their jobs only under the earlier sheet's name. |
| `a-cancel-by-key-names-another-id-while-the-worker-is-off` | The cancel printed an ID that was no job's. | It showed its own request. |

**Fix.** [A cancel by key travels by key](../cancels-by-key.md). A command notes its keys' cancels when it begins, and replaces no job after a further one. A sheet's cancel
also asks under the name of the version that this home ran. If a row's job may be another plate's, it cancels the rest, names that job and exits with 14.

**Cost.** One signed request, and one record on the worker, for each key of each cancel. A cancel of a key whose job has ended now waits for its worker.

**Tests.** Those scripts, and the stories `a_cancel_by_key_stops_a_replacement_that_its_home_has_not_heard_of`,
`a_command_replaces_no_job_whose_key_was_cancelled_after_it_began` and `a_cancel_by_key_that_has_lost_its_reach_spares_a_running_job`.
