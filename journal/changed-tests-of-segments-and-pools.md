# A second check of the tests that segments and pools changed

A test that changes with the code can hide a fault. Somebody who wrote none of these changes read them against ddc48bfc.
The verdicts come from reading, unless they name a run. No mutant was run.

## Weaker, and made strict again

| Test | What it let through | Remedy |
|---|---|---|
| The pool story waited ten minutes after a clock's jump. | [A real stall](bugs/a-clocks-jump-stops-a-fleets-worker.md), in seed 94. | The worker is fixed, and the wait is gone. |
| After a gap, the checker excused all of P2. | A false exit code, or a failure that is signed as a success. | Both count as P5, which no gap excuses. |
| `an_expired_request_leaves_no_sealed_inputs…` | It looked at the spool only after a later job. | It looks after each expiry. |

## Mended after the merge

A model made these changes, and nobody else has read them. No mutant was run against them.

| Test | Remedy |
|---|---|
| The pool story after a gap | Once the gap is mended, another storm follows, and its jobs have every promise. |
| `a_tree_with_one_mirror_is_whole_on_the_worker_too` | The disk gains only the blocks that the folder gives back, in place of 400 MiB. |
| A forgotten segment that is stored anew | The checker believes that only if a mirror's disk has pieces of it. |
| Older stories with sure tasks | They leave undeliverable files again, but for one story whose job must succeed. |
| `a-dead-former-mirror-holds-up-a-finished-run` | A third case kills the worker after early segments have left. |
| The pipeline's example | The script checks the last step and the exit codes too. |
| The deleted test of `is_void` | `segments/early-bytes-of-no-result-are-deleted` has a waiting client pull scratch that is in no result. |

One story became narrower. `a_hollow_folder_outlasts_a_restore_of_the_workers` requires a job that is not interrupted, while the simulator wrote over 4% of outputs.
It had passed only because none of its seeds drew that, so nothing writes over its output now.

## Still weaker

| Test | What it lets through |
|---|---|
| The pool story during a gap | The rest of P2, P3 and P6, and a start after "unknown", for jobs that were asked for before the owners had mended the gap. A second start still fails. |
| `blobs/limits.rs` | It seals no early segments, since its 4 TiB of hashes are made up. |
| The pool story after an edit of the roster | It waits ten minutes for the workers' next read, so it misses a shorter stall in that calm. |
| `large_inputs_have_a_stable_content_hash…` | The change is detected, but the error need not name the file. Without a listing, a tree cannot say which it is. |
| `download` in the worker's blob tests | It passes the listing. Without one, checking a finished download now fetches the first chunk. |
| The simulator's inputs as trees | They have no manifest, so a pool's member fails such a job before it starts. Only scripts on real processes run one there. |
| The deleted tests of the semaphore | The semaphore is gone. Only the flood exercises its successor on real processes. |
| The simulator's mix | Three new stories take one seed in ten from older ones. |

## As strict as before

| Test | Why |
|---|---|
| `repair-goes-up-the-labs-line` | Every segment needs two copies, in the same time. |
| `status-says-level-before-results-are-back` | Only the search for a holder changed. |
| `a-dead-former-mirror-holds-up-a-finished-run` | It covers both ways to seal, with the same time limit. |
| `tokens_and_quotas`, 48 MiB for 32; `a_full_quota…` | The workload must reach the quota. What is required there is the same. |
| `restart_under_an_upload` | It sums the result's segments, less what was there before. Its limits are the same. |
| `a_worker_that_is_killed_while_sealing…` | Every whole segment must survive. |
| The stories of packing and outputs | They force the path that they were written for. |
| Uploads in the worker's blob tests | They moved with their byte limit, and gained one for the worker's line. A damaged spool is tested on real processes, though emptied and not altered. |
| The checker's P5, and the outside check's rule 12 | The tree's hash that they also accept is computed from the true or the saved files. |
| The output limit, early downloads, the audit, saving in the simulator, Python's spool | They follow a new default, layout or interface, and require the same. |

The checker's rules for replacements had a check of their own. The allowances of the new cache and adoption stories, 16 and 64
pieces sent twice, replace no older limit, and were not checked.
