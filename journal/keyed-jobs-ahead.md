# Starting no keyed job ahead

This was tried and not taken. A model built the prototype and measured it at bc8a5821, on an overloaded machine.

## The problem

A worker [commits the starts of short jobs ahead](starting-ahead.md). After a power cut it cannot tell which of them ran, so it ends them all as `interrupted`. Those that have a key have then
spent it, although most never ran. Reagents never go ahead, so these are keys that name a sample or a step.

## The idea

Treat any job with a key as a reagent is treated, and commit its start only once a slot is free for it. [The patch](keyed-jobs-ahead.patch) to bc8a5821 changes two lines of the
scheduler, behind `EDGE=keyedslot`. The flood has no keys, so it should not change, but it was not run.

## What it showed

Two scripts sent a sheet of 100 keyed jobs of 50 ms to a worker whose mirror was 300 ms away, and struck halfway. Each ran once, and its time includes the set-up.

| The fault | Jobs that ended without having run | With the patch | The script's time, without and with it |
|---|---|---|---|
| A power cut | 50 | No more than the slots | 13 and 26 s |
| A kill of the worker and all its shims | 47 | No more than the slots | 11 and 20 s |

Each slot then waits one commit for each job. So by arithmetic, four slots start at most 100 keyed jobs a second at a round trip of 40 ms, however short the jobs are.

## Why it was not taken

The manual tells workflow engines to give every step a key, and most sheets have them. The patch would slow all those sweeps, every day, to spare some keys after a crash. Those keys name no reagent,
the outcomes say truly that the jobs may not have started, and a lab that prefers the other side of this trade can give the task its own `slots`.

The two scripts now check that every outcome is true and that nothing runs twice. They are `limits/after-a-power-cut-…` and `limits/after-a-kill-of-all-shims-…` in `testing/regressions`.
