# Ctrl-C deleted what had been downloaded while the result was mirrored

**Found by** a model that tested large results.

**How it showed.** `run --out` was stopped at 150 of 200 MB, and its repeat fetched all 200 again.

**Cause.** A head start deleted its partial files whenever it was dropped.

**Fix.** It deletes them only when a new preview or the outcome names other hashes. The test of a preview that comes to
nothing now says so explicitly, and the two tests of resuming no longer need to rescue the files.

**Cost.** A command that is never repeated leaves its hidden folder, as any broken download does.

**Tests.** `testing/regressions/results/stopped-download-starts-again.py`, and
`what_a_stopped_process_fetched_early_is_resumed`.
