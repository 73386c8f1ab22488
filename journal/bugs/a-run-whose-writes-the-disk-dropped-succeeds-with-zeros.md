# A run whose writes the disk dropped succeeded with zeros

**Found by** a model that tested the runner.

**How it showed.** A thin disk failed background writes for a few seconds. The job succeeded, and its file and log were
nearly all zeros.

**Cause.** Linux tells of such a failure only when it is asked, and nothing asked.

**Fix.** Logs are synced, and written again. The shim asks about each input and file, and the worker asks again after it
has read them. A long job also syncs its whole disk. [The options](../dropped-writes.md) have their own page.

**Cost.** Each file is opened twice more. A job of over 5 s with files waits for a sync, and is `interrupted` for a
neighbour's dropped write too.

**Tests.** `a_failed_hash_interrupts_a_job_only_if_output_was_lost`, and
`testing/regressions/runner/a-run-whose-writes-the-disk-dropped-succeeds-with-zeros.py`.
