# Committing starts ahead

## The problem

A job is spawned only after its start is on the worker's disk and a majority of its mirrors. That takes about 2 ms on an
idle machine, 40 ms across a country, and tens of milliseconds in a flood. The benchmark's task runs for 1 ms. The busiest
worker has 51,000 jobs and four slots, so at even 5 ms a commit it would need over a minute.

## Options

| Option | Verdict |
|---|---|
| One commit before each spawn | Safe and slow. It is kept for every job that is not known to be short. [Measured](ablations.md). |
| Claim a fixed 512 jobs ahead, as the NATS harness does | A crash strands them all, even behind a 48-hour run. |
| Commit ahead only what the next two commits need, and take it back on a stall | Chosen. |
| The same, with a local unsynced note of which jobs were really spawned | It would save most stranded jobs after a process crash. But a disk restored or cloned within the same boot would carry a stale note, and rerun jobs. Not built. |

Taking a start back is the one place where a job's state goes backwards. It is safe because only the live process that
holds the start writes that record, and only after the runner has given the launch back unused. If the record is lost, the
job is interrupted.

## A trap

A job can be started, taken back and started again while all three records are uncommitted. The first commit must not
launch it: the log could then end at *requeued*, and a crash would run it again. Each start has an attempt number, and only
that attempt's commit launches.

## What a crash costs

| Run | Worker crashes | Interrupted | Of those, never ran |
|---|---|---|---|
| `chaos`, 20,000 jobs | 192 | 237 | 164 |
| `flood`, with turn-taking that left cores idle | 190 | 1,022 | 875 |
| `flood`, with turn-taking that did not | 85 | 73 | 59 |
| `flood`, without turn-taking | 59 | 1,423 | 1,401 |
| `flood` at a78f890, with turn-taking and 1,024 ahead | 42 | 0 | 0 |
| The same, with the hot worker crashed too | 38 | 734 | 568 |

That is up to 24 jobs a crash on average. The bound was 512 and is [now 1,024](the-flood.md#the-busiest-worker-did-not-start-at-once), for a crash of a worker in the middle of a sweep. These jobs
say `started: null`, since the worker cannot tell.
