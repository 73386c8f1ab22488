# A command that was suspended in its second sync hung `status` and `jobs`

**Found by** a model that listed the promises and known bugs.

**How it showed.** With a `submit` stopped at that moment, neither answered in 20 s.

**Cause.** The closed header names records that may yet be taken back, and does not say where the others end, so readers
waited.

**Fix.** The writer leaves the last settled length in `outbox/.settled` until its sync is over. After 100 ms a reader
makes do with that. Putting the length in the header would have changed the format, and a trailer in the segment would
be synced with it, and so be stale after most power cuts. Readers still wait for a writer that is suspended while it
opens a header that it found closed, as in a new segment: nothing says how much of that is settled.

**Cost.** Two small unsynced writes for each sync.

**Tests.** `a_look_reads_what_is_settled_while_a_writer_is_suspended_in_its_second_sync`,
`testing/regressions/promises/a-suspended-command-hangs-status-and-jobs.py`.
