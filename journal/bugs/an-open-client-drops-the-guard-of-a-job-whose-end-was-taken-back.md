# An open client dropped the guard of a job whose end was taken back

**Found by** a model that tested the clients.

**How it showed.** `rsync --inplace` cut an outcome off under an open client. After its next roll, a keyless repeat ran
although nobody had seen the first end.

**Cause.** The client saved again what the replaced file had, but that was the very file that had been cut. Its book
held the job as ended and left it behind, while history held it as open, where no guard looks.

**Fix.** A process keeps the records that the segment's name does not cover, checks at each turn that they are still
there, and otherwise saves them again (`outbox/unnamed.rs`). One that it had only read without the lock counts as a failed write.

**Cost.** Each unsynced record is read back once. More than 1 MiB of them are synced, to bound the memory.

**Tests.** `testing/regressions/client/an-open-client-drops-the-guard-of-a-job-whose-end-was-taken-back.py`; the story
`an_open_program_saves_an_outcome_again…`.

**Not traced.** After the fix, one keyless job of 807 still passed its guard and ran twice under a load with
`rsync --inplace`. That load repeats a command if a `fetch` fails after `wait` has returned, when a second run is allowed,
and that run had such errors. But it did not record which job had them. Seven more runs that did, with 6,250 jobs, had no second run.
