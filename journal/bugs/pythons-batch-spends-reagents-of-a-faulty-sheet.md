# Three entrances checked sheets differently

**Found by** models that tested 0.6.0.

**How it showed.** Python's `Client.batch` spent a flow cell that was listed for two samples on the first. `serve` answered the repeat of a reagent that had run with `bad_sheet`, which
says that nothing was sent, once the lab had edited the task. `--param k=5` dropped a sheet's column `K` in silence.

**Cause.** Python called none of a sheet's checks. `serve` and `batch` judged a row by the task's present definition before they looked for its key. An option took the place
of any column with a like name, before the task was known.

**Fix.** All three go through `sheet/src/spent.rs`, where a row's problem counts only while its key is unspent. Python's values are checked but not respelt, since another spelling would make
a row without a key new work. For the same reason the lost column is an error, and is not simply used.

The first version excused any problem of a spent key. A model that read it saw that `--replace` would then run a misspelt sheet with its defaults. Only a row that its worker
would refuse is now excused, and none in a command that can spend a key again.

**Cost.** A faulty sheet whose problems are all in rows with keys asks its worker about them before it is refused.

**Tests.** `connectors/pythons-batch-spends-reagents-of-a-faulty-sheet`, `connectors/serve-answers-a-repeat-with-nothing-was-sent`, `client/a-faulty-sheet-runs-its-reagents-once-their-keys-are-spent` and
`client/param-drops-the-column-of-a-parameter-in-another-letter-case`.
