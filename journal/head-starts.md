# Which head starts and throttles earn their place

**Problem.** A result is small or a blob, but nine routes had grown on those two, and the client had many windows. The rule for
keeping one was a gain of 3% on the case that it was built for, or a fault test that needs it.

**Method.** A throwaway change to 1645613 switched each off by an environment variable. Each variant had three nodes with TLS and
a worker of its own, and they ran in turn, in a random order. A proxy on loopback gave each party its line, with a round trip of
100 ms unless a row says otherwise. Other work kept the load of the 32 cores at 15 to 47. Cells are seconds: the median and the
range of so many runs.

## Routes

| Route, and its threshold | Case | Runs | With | Without | |
|---|---|---|---|---|---|
| Attached to its entry, to 96 KiB; sent whole when asked for again; deposited | [Measured before](results-sent-once.md), and needed after a loss | | | | Stay |
| Excerpt: quoted to 2 KiB, hashed to 64 KiB | `status` of 5 MB | 5 | 0.42 (0.42 to 0.42) | 0.84 (0.84 to 0.84) | Stays |
| Push, to 2 MiB | `run --out` of 200 KB | 7 | 1.02 (0.98 to 1.13) | 1.13 (1.08 to 1.20) | Stays |
| | A sheet of 200 of them | 5 | 2.02 (1.91 to 2.26) | 1.98 (1.83 to 2.33) | |
| Pull; whole at once to 4 MiB | `fetch` of 1 MB | 7 | 0.37 (0.33 to 0.79) | 0.48 (0.43 to 0.87) | Stays |
| Reading ahead, to 8 MiB | Python's loop over 150 of 130 KB | 3 | 2.6 (2.5 to 2.7) | 14.9 (14.4 to 15.0) | Stays |
| Preview, over 16 MiB | 100 MB over two lines of 12 MB/s and 40 ms | 3 | 11.2 (11.1 to 11.7) | 17.7 (17.7 to 17.8) | Stays, simpler |
| A summary's pieces, kept for the download | Python: 3 MB with 10 KB of text | 7 | 1.53 (1.52 to 1.67) | 1.52 (1.52 to 1.66) | **Deleted** |

## Head starts and throttles

| Mechanism | Case | Runs | With | Without | |
|---|---|---|---|---|---|
| `run` dials for its result before it submits | `run --out` of 3 MB | 7 | 1.24 (1.21 to 1.44) | 1.23 (1.21 to 1.41) | **Deleted** |
| `batch` does | 10 of 3 MB | 5 | 1.39 (1.37 to 1.66) | 1.48 (1.46 to 1.66) | Stays |
| An early dial for an upload | An input of 1 MB | 7 | 1.24 (1.23 to 1.30) | 1.44 (1.43 to 1.59) | Stays |
| An offer before the worker asks | The same | 7 | The same | 1.45 (1.44 to 1.53) | Stays |
| Dialling while the outbox is read | A trivial `run`, with no proxy | 400 | 0.029 (0.023 to 0.055) | 0.031 (0.023 to 0.055) | Stays |
| Not waiting for the answer to a report | A trivial `run --out` | 7 | 0.88 (0.86 to 0.93) | 1.10 (1.05 to 1.12) | Stays |
| No summary before a download | 3 MB with 10 KB of text | 7 | 1.23 (1.21 to 1.33) | 1.34 (1.31 to 1.45) | Stays |
| A first pull without a probe | `fetch` of 1 MB | 7 | 0.37 (0.33 to 0.79) | 0.50 (0.43 to 0.85) | Stays |
| Waiting for pushes under way | 10 of 200 KB at 3 Mbit/s and 40 ms | 3 | 5.7 (5.7 to 5.7) | 7.5 (7.5 to 7.5) | Stays |
| Sealing four inputs at once | Python: 100 of 130 KB | 11 | 1.82 (1.73 to 2.04) | 2.04 (1.80 to 2.29) | Stays |
| A sheet's window of saves | The middle row of 12 of 20 MB, at 25 MB/s and 40 ms | 3 | 6.6 (6.4 to 6.6) | 10.3 (10.2 to 10.5) | Stays |
| Its window of uploads, against a fixed 64 MiB | The middle row of 12 of 4 MB, at 1 MB/s and 40 ms | 2 | 28.3 (28.2 to 28.4) | 40.8 (40.4 to 41.2) | Stays |
| | All of 100 of 700 KB | 3 | 4.3 (4.0 to 4.3) | 2.4 (2.3 to 2.5) | |
| A live log's window, against one that only grows | A `run` beside 8 MB of log, at 5 Mbit/s | 3 | 0.67 (0.65 to 0.67) | 9.6 (9.6 to 9.6) | Stays |
| Parking open jobs | A `run` beside 20,000, with no proxy | 9 | 0.036 (0.033 to 0.042) | 0.31 (0.27 to 0.39) | Stays |
| No holes in small files | 4,000 files of 50 KB, from the exit, with no proxy | 5 | 1.9 (1.6 to 2.6) | 4.2 (2.9 to 5.7) | Stays |
| Hashing on several threads | 500 MB, likewise | 13 | 1.35 (1.11 to 1.76) | 1.52 (1.29 to 1.71) | Stays |
| Storing two batches at once | The same | 13 | The same | 1.48 (1.36 to 1.77) | Stays |
| Reading three runs ahead of the uplink | The same | 13 | The same | 1.42 (1.06 to 1.85) | Stays |

The last three are within the noise: an earlier series of five runs, on a busier disk, had two of them the other way round. These
gained nothing here, and stay:

- Eight seals at once for a sheet, which bounds open files.
- A download's weight on pieces that wait for the disk, which [bounds what a kill loses](large-results.md#bugs-and-how-they-were-found).
- Letting a small blob's pieces share a sync, which is for a flood's disks, and was not measured in one.
- Asking the mirror that was heard last, which is one line. With a node frozen, 30 fetches took 3.87 s with it and 3.83 s without.

The rush's hold, the two classes of unpacking and the limits on readers' memory were not measured.

## What became simpler

**A preview is now the blob itself.** It had only a key and a length, from when a result was hashed as it was sealed. So the client
needed an opener without hashes, and a folder named for the key, which had to be renamed, inherited from a dead process, and swept.
With the hashes, it uses the ordinary partial folder. The 100 MB took 11.1 to 11.5 s afterwards. The price is that a killed client's
partial folder now stays if the job's output then changes, as one does that is never resumed.

**A sheet has one sender** for rows with uploads and rows that take files, and the latter lost their own limit on uploads.

**Timers that depend on each other** are in `protocol::timers`, with their relations checked at compile time.

## Wrong guesses

- We expected most of these to go, and two did. Reading ahead was the first suspect, and gains more than any other route.
- We deleted the law of a sheet's uploads, since it nearly doubles a far sheet's time and gained nothing for 20 rows of 1 MB at
  2 MB/s. With larger rows on a thinner line it does what it is for, so it came back. The last row then ends 6% later.
- A live log's window looked like a pure cost, at 15.1 s against 13.8 s, until a job ran beside it.
- Little is written twice or unused. A search for shared runs of lines found mostly field lists. Comparing the libraries'
  symbols with the program's, and counting the uses of each public name, found three functions to delete.

The two caches for bytes that come before their key are still apart. One is in the core and has no I/O, and the other's readers wait.
