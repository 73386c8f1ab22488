# A small, quick program

Two goals were missed narrowly: a whole `sealrun run` in 25 ms (p99 was 28), and an idle worker in 15 MiB (RSS was 16.5).

## A short command
The guess was a sleep or a spare round trip. A trace of its system calls showed neither: one login, one exchange for the card, two syncs
and the job. But the median rose with the home's history, from 17 ms in a new home to 25 ms after 400. Each command reads the outbox's newest
segment whole, and that could reach 1 MiB, which a comment said took a millisecond. At 170 KB, the thread that reads it already had three tenths of
the command's CPU samples, mostly in page faults.

| Change | Kept | Why |
|---|---|---|
| Segments of 256 KiB (c5590c4) | Yes | A roll comes once in about 300 runs. The price is four times as many index files for a keyed submission to read, up to 1,000 in a home with 256 MiB of single runs. That was not timed. |
| Logging in while the outbox is read (c5590c4) | Yes | Only for commands that are sure to need the relay. |
| A smaller program (below) | Yes | Fewer pages to map. |
| Building clap's subcommands lazily | No | It changed two commands' help and lost some completions. |
| Signing with the saved card | Not built | That exchange also opens the session, and the deadline would rest on an old time. |
| One sync of the outbox | Not built | [Damage would look like a torn write](client-outbox.md#torn-or-damaged). |

They were measured together: 400 runs of `sealrun run w1 echo text=hello` against `sealrun cluster up`, timed from outside, in alternating
rounds of 40.

| Pair | Before: median, p99, ms | After |
|---|---|---|
| With the lazy subcommands, before the log filter changed | 18.9, 25.1 | 16.9, 23.0 |
| e8c15ad against the kept changes | 21.2, 30.6 | 17.7, 24.0 |

The margin is 1 ms, on a host whose speed drifts by more than that.

## An idle worker
We had blamed mimalloc. But of 15.8 MiB, only 2.1 was the worker's own; the rest was the program's and libraries' pages, which all processes
share. The kernel maps the neighbours of each page that is touched, so 10.5 of the 14.3 MiB of code was resident. RSS therefore follows
the program's size, and also the state of the page cache: the same released program showed 14.5 MiB under `cluster up`, and 16.6 as a fresh copy in the lab.

| Change | Code and constants, MB |
|---|---|
| None | 19.3 |
| One codegen unit for each crate | 15.9 |
| And a log filter without regular expressions | 15.4 |

In turn, as fresh copies, `sealrun-lab footprint` gave a new worker 16.6 MiB before and 13.9 after. After 100 jobs it gave 17.9 and 15.3.
The price is a slower rebuild: about 90 s for the last crate, against under 40 s for several.

Unmapping the code while idle would lower RSS further, but frees no memory, so it was not built. After 20,000 jobs a worker keeps 26 MiB, and
17 after a restart. We did not find out what holds the difference.

## Later
At 5216667 a new worker has 17.9 MiB, and 19.6 after 100 jobs. Shortly before, `lto = "fat"` with `opt-level = "s"` for the command line, the runner and 14 other crates
gave 15.8 to 16.2 MiB, against 18.1 to 18.3 in turn. It was not kept: it still misses 15, the pages that it saves are shared, and its cost to a relay was not measured.

A restart with a million records spent a quarter of its time searching the tree of jobs. All jobs now wait in one table during the replay (67254c9, 5216667). On a busy machine
the replay took 1.11, 1.34 and 0.93 s, against 1.26, 0.96 and 0.85 before, which shows no gain; an earlier series, without the second commit, gave 1.20, 1.17 and 1.02 against 1.38, 1.14 and 1.32.
On an idle one, `footprint --nodes 1 --jobs 333334 --slots 16` gave 1.94, 1.76 and 1.79 s to a new job's result, and 68 MiB afterwards.
