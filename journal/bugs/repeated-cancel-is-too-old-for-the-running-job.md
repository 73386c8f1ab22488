# A repeated cancel is too old for the running job (open)

- **Found by.** A model that checked a record of requests, and read the last fixes. No release has it.
- **How it shows.** A cancel by key is saved in an outage. An unrelated key is forgotten, and the job starts. Typed again, the
  cancel exits with 16 and says that it is too old. One more works.
- **Cause,** read and not traced. The home sends its saved cancel, with the old date, and
  [another fix](offline-cancel-of-an-ended-job-kills-its-rerun.md) spares a started job after any `forget-keys`.
- **Open,** and not tried. The command should make a new cancel when the saved one is turned away. That other fix stays,
  since killing a reagent's rerun is worse.
- **Test.** `testing/regressions/core/repeated-cancel-is-too-old-for-the-running-job.py`, which is expected to fail.
