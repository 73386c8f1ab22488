# CI on eight cores

**Problem.** CI was laid out for 32 cores, where it took 27 minutes on a fresh machine. It must now pass on 8 cores and 32 GiB in 90 minutes.
On so few cores it ran every stage in turn, which by the stages' costs would have come to about that limit.

## What it costs

These are from one run on a fresh machine, with other builds beside it, so they are minutes of CPU and not of the clock.

| Stages | Minutes of CPU |
|---|---|
| The program and the Python package | 32 |
| The next release and the two ports | 51 |
| The simulator's build and 2,000 seeds | 40 |
| Lints, the packers and the images for systemd | 18 |
| Four earlier releases | 44 |
| The tests' build | Not measured whole; 55 on an earlier day |
| The model's long searches | Over 11; stopped with 6 of 10 ended |

That is about half an hour of eight cores. The regression scripts mostly wait: by `costs.tsv` they take 26,900 s together, so 16 minutes at 28 at a time.
The other tests take about half an hour more, if each keeps the cores that it had.

## Options

| Option | Verdict |
|---|---|
| Every build at once, as on a large machine | Not tried. Twelve runs of Cargo could start some 90 compilers, and the largest take 2 GB. |
| Builds in three lanes | Kept. One lane's long last crate no longer idles the other cores. |
| Two groups of tests side by side, on cores of their own | Kept. Each has the cores that it had, except that `cargo test` has six in place of eight. |
| Builds at a low priority beside the tests | Not tried. It would save up to 13 minutes, but only a fresh machine would meet that load, so nobody would have seen the tests pass under it. |
| More scripts at a time, or fewer seeds | No. The first makes scripts miss their deadlines, and the second is a weaker check. |
| The ports without optimisation | Kept. Their dependencies already had none. |
| The model's long searches and the outside load on a large machine only | Kept. The model shares no code with the product, and the load had 18 cores to itself. Neither was changed. |
