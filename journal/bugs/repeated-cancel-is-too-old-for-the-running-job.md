# A repeated cancel was too old for the running job

- **Found by.** A model that checked a record of requests, and read the last fixes. No release has it.
- **How it showed.** A cancel by key was saved in an outage. An unrelated key was forgotten, and the job started. Typed again, the
  cancel exited with 16 and said that it was too old.
- **Cause.** The home sent its saved cancel, with the old date, and
  [another fix](offline-cancel-of-an-ended-job-kills-its-rerun.md) spares a started job after any `forget-keys`.
- **Fix.** Each command makes a cancel of its own. That other fix stays, since [the times of single keys](offline-cancel-spends-a-freed-key.md)
  have gaps, and killing a reagent's rerun is worse.
- **Test.** `testing/regressions/core/repeated-cancel-is-too-old-for-the-running-job.py`.
