# Segments

Large results and inputs are [trees](../docs/spec/trees.md). This page has the format's decisions. The worker's, the reader's and
the inputs' are in [inputs.md](inputs.md), [reading.md](reading.md).

## The problem

A large result or input was one archive, with its listing first, under one random key. So nothing left before the task
exited, and a shared reference was sent again for each job. The chunks' hashes had to fit in one message, which stopped at
20 GiB. The goals were 4 TiB and a million files in 512 MiB of memory, and one small file for under 1 MB more.

## The decisions

1. **A chunk belongs to one file, and its key comes from its hash.** No restart, clone or racing writer can reuse a key.
2. **A segment is an ordinary blob of encrypted chunks.** Pieces, pulls, holders, surveys and handovers stay as they were.
3. **The signed payload lists every segment.** Pins follow from the journal, and no count of references is stored.

## Options that were rejected

| Option | Why not |
|---|---|
| One growing blob for a run | Mirrors promise room by a blob's length, and could never free its dead parts. |
| A blob for each file or chunk | A million files, syncs and checks of the policy on each mirror. |
| One layer, with a key for each segment | It opens a deleted file that was packed beside others. Sealing those again could resend the whole run. |
| One layer, with a key for each piece | The manifest passes 2 GiB, small files need another framing, and early pieces cannot be checked. |
| A random key, and sealing in one read | A machine restored with its memory repeats the key over other bytes. Mirrors would then mix two segments under one ID. |
| The list of segments inside the manifest | Recovery, sweeps and admission would each have to read a blob before they knew what to keep. |
| Cutting files by a rolling hash | It helps only with insertions. Instruments append and overwrite. |
| Keeping the plain folder as the worker's copy | It deletes more, but leaves plaintext for a week, and needs a second kind of scrub and repair. |
| No copy on the worker | With one node, a result would be on one disk. |
| Counts of references on mirrors | They would be new replicated state, to be mended after each rollback and handover. |
| Plain cached files, linked into jobs | A task could spoil them. |
| Adopting by a rename | A worker that died before its commit would leave a confirmed left job with inputs that look like strays. |

## Where the first design was wrong

| It said | What was built, and why |
|---|---|
| The signer is an argument wherever a segment is named. | A tree names its maker, which is checked where it comes in. |
| A segment's ID is a blob's. | It has its own label. Otherwise the reader of a proof could send an old-style blob under a cached segment's ID. |
| Pages are a stream of rows. | Each page stands alone, and the index cuts paths at 1,024 bytes. Whole paths could have made an index of 9 MB. |
| A proof can cover some files. | Not built. Its listing is untrusted, so a changed file could be left out of it while `verify` still exited with 0. |
| `content` is all that a proof needs. | It cannot say which file changed. The saved listing also has 4 bytes of each chunk's hash, as a hint. |
| Raise the default `max_output`. | It is part of a task's digest, so that would have cancelled queued jobs at an upgrade. It also bounds runaway logs, and the room kept for a first run. Those three keep 16 GiB. |
| Memory is 250 MB at both limits. | See below. |

## Measurements

These are single runs of a build with assertions, on a busy machine, so only sizes are given. Paths have 50 bytes.

| Real processes, a million files of 2,000 bytes | Peak memory, MiB |
|---|---|
| `run --out`: the client, the worker, a node | 304, 307, 54 |
| `fetch --only` of one file | 30 |
| `status --json`, `proof`, `verify` | 241, 399, **535** |
| The same folder as an input: the client, the worker, a node | **645** (1,217 with a whole path for each file, and two more listings at once), 399, 138 |

`crates/worker/tests/blobs/limits.rs` takes 4 TiB in a million files through the real looks, cuts, plan, pages and reader, with
made-up hashes and no contents. It makes 3,845 segments and a signed tree of 88,639 bytes. The dearest of a hundred small files
costs 608,853 bytes, that tree included. **Its process misses the goal for memory**: 489 MiB while the task runs, and 600 MiB
for the plan, under the C library's allocator. Reading the whole manifest afterwards took the same process to 696 MiB.

## What is not done

- A step cannot read a source whose worker is off.
- A rotation changes the user's secret, so inputs are sent once more.
