# The client's outbox

## The problem
The outbox is what stops a killed and repeated command from making a second request. It must be durable before the first
send, shared by processes, and loud about damage. It must also open in a few milliseconds after years of use, since every
`sealrun run` opens it, and cost one descriptor, since the benchmark hosts about a thousand clients in a process.

## Options
- **A file for each job, or SQLite.** Not built. The first costs a create and a directory sync for each job. The second
  can lose commits in silence when its log is damaged, and holds three descriptors.
- **One log, read whole at start.** Simplest. It is the present code with `ROLL_BYTES` set to `u64::MAX`.
- **A log in segments.** When the newest is over 1 MiB ([later 256 KiB](small-and-quick.md)) and less than half of it is live, a new one starts with a copy of
  the workers and open jobs. Old segments are read only through a sorted index of IDs, keys and intents. Results are never
  copied, and a roll never happens while statements are being saved.

CPU time of a whole `sealrun run w1 echo`, mean of 40 by hyperfine. The machine was overloaded, so wall times say little.

| Finished jobs | One log | Segments | Segments, repeating a `--key` |
|---|---|---|---|
| 0 | | 8.8 ms | |
| 10,000 | 218 ms | 8.7 ms | 7.9 ms |
| 50,000 | 1,196 ms | 7.7 ms | 11.2 ms |

Segments won. A keyed submission still reads every index, at about 50 bytes a job, and open jobs are always read.

## Torn or damaged
Statements are not synced, so a power cut can leave holes near the end, and "bad record, so cut the tail" is tempting. It
would also cut a damaged request that had been sent. So the header holds the length as of the last sync. A bad record below it
is damage. One above it is torn.

At first the header was written after the sync and not synced itself. A power cut could lose it, and a request that was then
damaged was cut off in silence, although it had been sent. A test that keeps the file as of its last sync showed it.

| Option | Outcome |
|---|---|
| Write the header first, and sync once | A record torn in that sync and one damaged after it leave the same bytes. Every torn write would need `sealrun repair`. Not built. |
| Write each request twice, and sync once | A new format, and a lost end of the file takes both. Not built. |
| Sync the record, then sync the header, then send | Built. Exact, and the format is unchanged. |

The second sync overwrites in place. On an idle ext4 virtio disk it took 0.15 and 0.17 ms beside 0.22 and 0.26 ms for the first
(medians of two runs of 300), once for each batch of submissions.

A process can die before either sync. The header is flagged until the second is done, so the next one to read that request
repeats both before it may send it.

## What went wrong
- A test of four clients racing across rolls found 94 finished jobs where there were 96. A client that jumped to the newest
  segment skipped the end of the old one, still took two jobs for open, and wrote them so at its own roll. It now looks up in
  history any open job that the new segment lacks.
- One sync for each call seemed enough, since there is `submit_many`. But `asyncio.gather` over 10,000 `run` calls did 309 to
  622 jobs/s, against about 3,000 for a batch. Whoever gets the lock now saves all waiting submissions together, and falls back
  to one at a time if any fails. That gave 2,936 to 5,145.

## Forgetting
0.2.0 removed a segment once it was 30 days old and 256 MiB behind, by the file's date, and spared only results that were saved nowhere else.
The docs said so, and nothing else warned. Reading what is looked up in history showed the cost.

| What went | What followed |
|---|---|
| The intent of a sheet's row | The same `batch` ran its finished rows without keys again. |
| A key's job at another worker | The key could be sent to a second worker, and "it never will" was said of it. |
| An outcome that was never shown | Past the worker's 7 days, nobody had it. |
| Any request with its statements | Its proof was gone. |

| Option | Outcome |
|---|---|
| Keep the jobs with a key or an intent | Proofs still go, and every sheet stays anyway. Not built. |
| Keep a stub of each job | A second format, and a proof needs the outcome's bytes, which are most of the size. Not built. |
| Remove nothing | Built. It deletes code. The old rule never bounded a busy home either, since it kept 30 days of any size. |

A home that fills its disk gives no wrong answer: a request that cannot be saved is not sent, and a result that is not saved is not collected.

The price is that a keyed submission reads every index. With one segment of 300 jobs and 427 KiB linked many times, on a busy machine, a whole `run`
took these medians of 9. At the customer's 220 jobs a day for each scientist, 1,024 such segments take four years.

| Segments | 1 | 1,024 | 4,096 | 16,384 |
|---|---|---|---|---|
| No key | 20 ms | 19 ms | 27 ms | 48 ms |
| A new key | 20 ms | 69 ms | 289 ms | 813 ms |
## Questions take no turn at the lock
In the outside check, four `status` commands waited 130 s for a busy home. A `status` took four turns at the lock, and each turn first read
what others had saved. With 150 rows and 6 commands a second on two cores, in a debug build, such reading was 45% of the time for which the lock
was held. It grows with the number of processes, which grows with the wait, and the system's lock is not fair. We did not reproduce a wait of over 1 s.

- **A limit for `status`.** Not built. It turns the wait into an error, and leaves the queue.
- **A shared lock for readers.** Not built. They would still wait for writers, and writers for them.
- **Read without the lock if it is taken.** Built, as `Outbox::look`. Records before the synced length never change. Later ones are shown up to the first
  request or cancel, which a failed write could take back, and are read again next time.

A look still waits while another process is in its second sync, since the header does not say where that write began. So a process that is
suspended just there still holds up questions. Commands that save something queue as before.
