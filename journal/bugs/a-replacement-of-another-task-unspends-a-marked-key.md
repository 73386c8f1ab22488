# A key forgot what it was for

**Found by** models that tested 0.6.0.

**How it showed.** A job failed, and one of another task replaced it. When the first task gained `require_key`, a colleague ran the key again.
`--retry-failed` also ran a row that was a `conflict`, under the mistyped key of the other work that it had met.

**Cause.** A key's entry has only its last job's task, and a replacement could have any. `--retry-failed` took whichever job had the row's key.

**Fix.** The worker refuses another task once the job, or one before it, may have run. Where the user has named no job, the client retries only one with the row's
task, and for a reagent only one with its values and input files too.

**Cost.** A job that failed under the wrong task needs a new key. A cancelled reagent whose request nobody has any longer needs `--replace`. Keys that
changed their task under 0.6.0 have lost the earlier one.

**Tests.** `runner/a-replacement-of-another-task-unspends-a-marked-key`, `client/retry-failed-runs-a-row-that-is-a-conflict`, and
`a_key_keeps_its_task_once_anything_may_have_run`.
