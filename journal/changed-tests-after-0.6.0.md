# Tests that were changed after 0.6.0

Each was judged, by reading, by a model that had not written the change.

| Test | Why it changed | The second reader |
|---|---|---|
| The story `a_result_is_not_sent_again_if_its_holders_come_back_together` | A new journal entry shifted its timing. In one of 30 cases the worker now leaves a node that was cut off just after the upload has gone on, and sent 64 pieces again where 32 were allowed. With 12 seeds that was 1 case of 120, and none without the entry. | Refused the first replacement, which gave every new connection 32 more, and so would hide a link that flaps. Accepted one move in all 30 cases. **That case has a wider bound than before.** A move loses a grown window, so subtracting what was in flight would be better. |
| The function `an_exception` in `python/tests/modules.toml` | Its manager's socket did not fit in `TMPDIR`. | Accepted, and found that users can meet this. It is now an open bug. |
| `runner/a-pool-moves-a-job-that-a-members-clone-ran-after-a-light-gap` | A copied folder now waits for all its mirrors, so the set-up clones as a whole disk does. | Accepted. It still fails on 0.6.0. |
| `a_worker_that_is_far_behind…` | It now demands that every job is held. | Stricter, but no longer tests a listed revocation while the coordinator answers. |
| Two cases of `testing/systemd/cases.sh` | They expected jobs to run without cgroups, which was the bug. | Stricter on cgroups. They no longer demand progress while the slots' unit is stopped. |
| The simulator's check of listings | An open cancel by key is now listed as the job that it is aimed at. | Slightly looser, and justified. |
| `other_workers.rs`, `left.rs` and `stories/rows.rs` | The right answers changed. | As exact as before. |
| The blobs' test world | It grants allowances in the worker's place. | As strict, but its allowances are unlimited, so it does not test that gate. |
| The set-up of `results/a-backups-blob-…` | Under load a tree could leave early, so the backup had too little to send. It failed 1 run of 10 on 0.6.0 too. The line is now slow from the start. | As strict. About 10 s of early upload would still miss the set-up. |
| The tests of functions | The fork is gone. | Stricter. |
