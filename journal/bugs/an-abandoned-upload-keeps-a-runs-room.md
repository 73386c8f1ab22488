# An abandoned upload kept its room while a run's output waited for it

**Found by** a model that tested large results.

**How it showed.** The output was never stored, and new jobs stayed `pending`.

**Cause.** Only a queued job's shortage dropped such uploads.

**Fix.** They also go when a running job, a result or the journal is short of room.

**Cost.** Such an upload must begin again.

**Tests.** The story `an_abandoned_upload_gives_way_to_a_running_job`, and
`testing/regressions/results/an-abandoned-upload-never-gives-way-to-a-run.py`.
