# The parked work

Commit b4be42c8 holds unfinished features and speed work on top of ddc48bfc. CI refused that work at 82763a69, for
[a fault of Wine](bugs/wine-fails-a-process-now-and-then.md). Its own commits are gone, so this one has their whole tree. The merge
fafb7ae4 keeps it in the history with none of its content. Use `--first-parent` to read or bisect main.

## What it holds

- Results as trees of segments, early output, cached inputs and `fetch --only`.
- Pools, `needs` and `resources`, priorities, and usage in outcomes.
- Sets of cancels, `--replace`, and steps that read from mirrors.
- Three hosts for a fleet's coordinator.

## Its figures

These were measured on that work, and not repeated. Its docs/performance.md has the methods.

| | Measured | Goal |
|---|---|---|
| The flood's added wait at p99, against NATS, on 39 machines | 0.44 | 0.15 |
| The same with a node killed, one run | 18.9 s | 14 s |
| Newcomers' receipts at p99 | 3.0 to 8.1 s | 1 s |
| The journal's longest stall in five floods | 633 to 1,113 ms | 1,000 ms |
| Large results on 3 and 12 nodes, one run each | 256 and 892 MB/s | 450 and 1,200 |
| A sweep on 50 machines with a third shut down, against the ideal | 1.08 to 1.10 | 1.15 |
| A pool's trivial jobs | 3,414 to 5,506 a second | 5,000 |

## What it lacks

No cgroup enforces `needs`. It never ran 505 of its 522 mutants, F2 to its end, F3 at full size, or the scripts' controls. Five of its
tests became weaker: see its journal/release-checks.md. It has none of the fixes made since ddc48bfc.

Its own open bugs:

- Finished results' copies take up to 1/64 of a worker's spare disk, so a run that outgrows its `reserve` can fail.
- A step waits for its source's member after `rotate-key`.
- Three hosts wait if one is off while another reboots.

## What was taken from it

Its scripts that need none of its features were run on ddc48bfc, and are now in testing/regressions. Each that failed there has
a page in [bugs](bugs), as fixed or open. `nodes-drain-while-workers-sleep` passed that once.

## Bringing it back

A plain merge does nothing, since git counts the commit as merged. This applies its changes again, with conflicts to settle:

```sh
git switch -c unparked main
git cherry-pick --no-commit b4be42c8    # or for one part: git diff ddc48bfc b4be42c8 -- PATH | git apply -3
```

It calls its formats version 5, which ddc48bfc has released with other contents. So it needs a new version, and new numbers for
any record or field that main has used since.
