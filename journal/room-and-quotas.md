# Room under a quota

Three faults had one cause: the worker's account of space trusted a guess further than the guess deserved. All figures
are from one machine.

## A sheet that gave no result

96 rows, each with 10 MB in and 12 MB out, gave no result at all under `--result-quota 300MiB`, in 2 of 30 runs. The
blob manager was not in the simulator, so it was moved there first, with a story that drains sheets under small quotas.
That story stalled in 13 of its first 300 seeds, with nothing delivered or next to nothing.

Until a task's first result, its size was taken to be nothing on the mirrors. Uploads were therefore let in until the
quota was full, whenever they beat the first job to it. An accepted job's inputs cannot give way, and they stayed until
its outcome, which needed room for the result. There was no result to delete, so the queue stood for good.

| Change | Seeds that stall |
|---|---|
| A job's inputs go when its exit is committed, and not with its outcome | 13 of 300 |
| Each job with uploaded inputs also sets aside at least their size for its result | 1 of 2,000 |
| Inputs whose acceptance is not committed are counted again, since the mirrors' last word may predate them | 0 of 5,000 |

The second holds inputs to half of the mirrors' room, whatever results are thought to need. Applying it only to tasks
of unknown size would fail when a small first result is followed by large ones. A lone upload is exempt, or one of over
half the quota would never run. Admitting one upload at a time until a size is known would be safe too, but would add a
job's whole length to the start of each sheet.

On real processes, with three nodes, that sheet delivered 24 results, named the room that it waited for, and went on
after each round of deletes until all 96 were in: three runs of three, in 36 to 46 s on a debug build.

A queue can still stand if a result is larger than half of the room that is left beside retained results. It says so,
and cancelling queued jobs frees their inputs.

## A restart forgot a running job's room

An adopted job was promised nothing, so an upload could take its room. Working the promise out again at the start would
depend on what the worker can recall of the task's results, and on settings that may have changed. The record of the
start now holds it, unless it is nothing.

## One runaway stopped its task

A job needed room for the largest of its task's last 16 results, failed ones included. If that took over half of the
disk, no job could start to push it out of the 16. The largest is now waited for only while running jobs could free that
much. Otherwise the median success will do. A `require_key` job still waits for the largest success, because a reagent
is worth more than time. Ignoring failures alone would have left a runaway that exits with 0.

## Blobs that nobody drops

Mirrors no longer age blobs out, so an order to drop one that a crash lost would have held its room for good. The worker
now lists each mirror: when it first connects, when a mirror restarts, when it is short of room there, and daily. A copy
that has been fenced would take its successor's blobs for strays, so it drops them only after a later commit. Listing at
every start would have opened a connection for each worker that has no blobs.

## What the simulator found

It found the stalled sheet by itself, and two new faults. A worker that was paused for seven hours took its next answer
for a round trip of seven hours, and waited a quarter of that before it sent a lost piece again. One answer now counts
for at most eight usual trips. And an upload that the mirrors turned away, after the worker had judged that it fitted,
waited without a word. It now gives way or says why. That took about 1 seed in 2,400, and has a test but no mutant.

The forgotten room, the runaway, and `logs` reading a file whose blocks had been given back were known before it could
reach them. Each has a story or a check, and a mutant. It does not count a task's own files against the disk, so only
tests on real file systems cover the worker's disk filling with output.
