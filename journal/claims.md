# One run for each reagent in a fleet

**Problem.** A flow cell that had run on one sequencer ran again when a colleague sent its barcode to the next. Keys were
spent for one worker, and only the home that had sent one could keep it from a second. These claims served until
[the coordinator](coordinator.md) replaced them. The options below were reasoned about, unless they have numbers.

## What a claim is

| Option | Why, or why not |
|---|---|
| Ask the other workers | The first is often off. |
| A register written once, as a succession is | Votes can split three ways, and it cannot be freed. |
| An attempt with a random ID, and a tombstone for each | Tombstones pile up in a race, and each job must keep its attempt's ID. |
| **One claim for each worker and key, stamped by a committed entry** | Chosen. Only its worker writes it, so it merges by the maximum. An old copy of the worker has only lower stamps. |

The journal does not say which claims are won, since the ledger does. It lists only the keys whose claim may differ from
the ledger. One routine then withdraws an attempt, frees a job that never started, and recovers from a crash.

## Intents decide nothing

The first design let any live intent block. A worker that dies after its intent would then hold the key up until it is
back, with no conflict to show for it. So the take alone decides, and an intent is ignored after 10 s.

That gives up the second round as a defence against a wiped mirror. The registers already had another: a mirror ignores a
query that counts a disk whose successor has read it. For claims it must also count every mirror that this one lists, which
covers a cluster that has grown. A mirror reads no peers before it answers, since the worker merges the answers.

Intents still leave one winner. Without them, all that raced lost a key in 2 of the simulator's first 25 runs, once the
workers' disks were slow. With quick disks none did in 600, because a loser looks a second time before it gives up.

## The model

The model, which went with the claims, had two workers, a later copy of one, and three mirrors, of which one may be wiped. Its
largest search, with every fault and two stamps against one, has 20 million states. Each of these rules fails:

| Flaw | Trace |
|---|---|
| No intent | Both take, each sees the other, and both are a conflict. |
| The answers to a take are ignored | One stops waiting for the other's intent, and both start. |
| A new disk votes at once | The winner's take was on the lost disk and one other. |
| A query may count a lost disk | The take reaches its second mirror after the refill. |
| No stamps | An old copy's withdrawal frees what the new copy has won. |
| Free before the commit | The outcome is lost, and the job starts after all. |
| No record of claiming | A restart leaves a claim that nobody frees. |

The simulator runs three workers in one seed of twenty, and catches the 15 mutants of `mutants/claims.toml`. No seed aims
at the late take. The model and a test of the mirror cover it.

## What was wrong at first

- **The free followed the outcome.** `cancel && run` on the next instrument could then meet a conflict, for good if the
  first worker went off. The outside check's author saw this in the design. The outcome is now committed first, and leaves
  once a majority has the free. A deposit and `jobs --worker` do not wait, and can only lead to a conflict.
- **A job from before the upload was stopped only if it was queued.** A review ran one twice that awaited another job's
  result. Its rival is now journalled, and met at the start.
- **A claimant whom a fresh roster lacked was ignored**, so that no member could sign claims. One key in 5,040 simulated
  runs then started twice: a read of the roster is not authenticated, and can lack a new worker. Now every claim is a veto.
  The price is that a member with a modified program can block keys until an administrator frees them.
- **A batch's signature left out its signer's address.** One flipped bit in the proof then made a claimant that nobody was,
  and 10 of 2,494 runs lost a key to one. Ignoring strangers had hidden this.

## Smaller choices

- **The secret** is the founder's entry, which every roster has. A new one in the roster would have stopped all reagents
  after an upgrade until an administrator had written it. The price is that a fleet from 0.2.0 has only 64 bits.
- **A conflict reads the roster first.** That one read names a new worker, and finds what an administrator has freed.
- **A large input is uploaded before its claim.** The loser wastes the upload, but a worker that dies during one holds no key.
- **`forget-keys` frees nothing**, since it also serves to make room. After it, a cancel by key does.

## Cost

Three nodes with TLS on one busy machine, 100 ms of round trip from both the client and the workers, and the `quick`
profile. Commands are medians of 7, and sheets are single runs, timed until a paused worker had accepted every row.

| | Keys of a plain task | Claimed | Sent again to a second worker |
|---|---|---|---|
| One `submit` | 0.74 s | 1.05 s | 1.16 s |
| 96 rows | 0.58 s | 0.88 s | 1.18 s |
| 2,000 | 0.94 s | 1.64 s | 2.33 s |
| 8,000 | 3.19 s | 5.99 s | 7.70 s |
| 16,000 | 6.22 s | 11.43 s | 14.10 s |
| The worker's and a node's peak memory, after all 26,000 | 52 and 32 MB | 53 and 36 MB | |

A client has 1,024 requests unanswered, and each such window pays the three round trips. A worker of 0.2.0 with 1,500 keys
had uploaded them 0.23 s after its start, on loopback.

## Limits

A mirror keeps every batch for good, which is some 700 bytes for a key that is claimed alone, and reads them all at its
start. That costs room and time, and never an answer: a mirror that cannot store a claim does not reply, so the request stays `pending` with
nothing recorded. It takes 4 million claims that are not free from a worker.

## Cancels that hung

Every command also sends its home's open cancels, so one request can wait for its claim in several sessions. Only the last was answered, and 15 of 120 concurrent cancels hung.
Telling the earlier session "not now" left 5 of 840 waiting out their whole `--wait`.

**A wrong guess.** We thought that reading the outbox without its lock settled a job and woke nobody. Draining the events there changed nothing: 12 of 960 were late. The cause was that a receipt which
another process had saved ended this one's retries, although the worker had never subscribed its session. Asking again left none of 1,920 late.

Both fixes were special cases, and were replaced. A request that waits for its claim now keeps all its callers, and each is judged as if it had
just arrived. A client ends its retries only on a receipt that it was sent itself, since any "not now" can race another process's receipt.
