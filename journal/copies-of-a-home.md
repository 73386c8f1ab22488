# Copies of a home

## The problem
People keep one home on two machines with rsync, Syncthing or Dropbox. Both machines appended to `outbox/00000001`, and numbered their
sheets' records alike, so the tool kept one machine's file. [Rows then ran twice](bugs/two-machines-overwrite-a-synchronised-home.md).
A fix must also serve clones, containers and one NFS folder on many machines, and must not slow the usual home, which has one machine.

## Who is a writer
| A writer is named by | Outcome |
|---|---|
| A random ID in the home | It is copied with the home. Not built. |
| A random ID outside the home | Clones and images copy it too, and two copies on one machine would share it. Not built. |
| The machine ID, or the host name | Clones share the first. Each container has its own second, and so would leave a file behind. Not built. |
| The process | Safe even against a tool that prefers older files, but a file for each command, and each keyed request reads an index for each. Not built. |
| The boot, with the folder's inode and time of birth | Built. Nothing is stored, so nothing is inherited. It costs a small segment for each boot. |

Too many writers only cost time. macOS has the host name in place of the boot, and Windows has the host name and the path.

## How readers merge
| Option | Outcome |
|---|---|
| Each writer copies all others' records | Every clone and boot would copy the whole history. Not built. |
| Every start reads each writer's newest segment | It grows with the number of boots. Not built. |
| A merge begins a new segment, like a commit of Git | The other machine must then merge that. Two idle machines never rest. Not built. |
| Others' segments are history, and a manifest says how far they are merged | Built. |

History already finds a job by its ID, key or intent in any segment. So a merge only has to bring the live jobs up to date, and parks
them. It copies a job only if every start must know of it, as for an unsent cancel. A name of a worker has a date, and the later stands.

The manifest is a cache, and is true on any machine. A new writer begins from another's, and a home with none, such as one of an earlier
release, is merged whole, once. The old files are never written again, so that is the whole migration. A tool's conflict copy is one more
segment, which also brings back what 0.4.0 lost that way.

Machines that share a folder take turns at one lock, and merge at each turn. A turn must then notice any append without looking at every
file. Only writers with a manifest may append, and at most five manifests are kept, so the folder's time of change and four files tell.

## What went wrong
A process kept what it knew to be merged, but read the parked jobs later, from an older manifest that the tool had put back. An open job was then in
neither, and its repeat was not stopped. 250 seeds missed that, and another build's dice found it. Both now come from one manifest, and 900 seeds pass.

## Cost
The client's CPU time in ms, as medians with ranges. The builds were only lightly optimised, and ran in turn on an overloaded machine.
Small commands ran nine times, and the others three. At 100,000 jobs, the small commands were timed before
[large bodies](large-bodies-in-a-home.md) left memory.

| | Jobs | 0.4.0 | Before | After |
|---|---|---|---|---|
| `submit` | 1,000 | 11 (9-12) | 13 (11-14) | 12 (11-16) |
| `status` | 1,000 | 9 (8-11) | 12 (10-13) | 12 (11-14) |
| `jobs` | 1,000 | 9 (8-10) | 11 (10-13) | 12 (10-15) |
| `fetch` | 1,000 | 12 (10-15) | 15 (12-17) | 15 (12-18) |
| `batch` of 10 rows | 1,000 | 26 (20-31) | 23 (19-27) | 23 (20-26) |
| Python's `Client()` | 1,000 | 2.0 (1.9-3.2) | 2.3 (2.3-2.9) | 3.0 (2.6-3.4) |
| Python's `submit` | 1,000 | 2.2 (2.0-2.4) | 2.5 (2.4-2.6) | 2.5 (2.4-2.6) |
| `submit` | 100,000 | 22 (19-25) | 23 (20-27) | 25 (21-27) |
| `status` | 100,000 | 20 (17-24) | 22 (20-32) | 22 (17-26) |
| `jobs` | 100,000 | 30 (24-34) | 53 (36-56) | 51 (43-61) |
| `fetch` | 100,000 | 24 (20-27) | 27 (22-29) | 27 (24-28) |
| `batch` of 10 rows | 100,000 | 71 (56-84) | 91 (78-99) | 102 (90-111) |
| The whole sheet again, with no relay | 100,000 | 7,514 (6,510-8,189) | 14,131 (14,088-15,647) | 9,864 (9,208-11,158) |

The last row gains because a sheet took a turn at the outbox for each row, to look up its worker. Merging a home of 0.4.0 with 100,000 jobs took 2.0 s, once.
These homes have few segments. One with hundreds of boots was not timed.

## Sheets
A run's file is named by its digest, and never changes. Its end is a second, empty file. One machine can say `--again` while the other
adds rows to the older run, whose number may then be the higher. So a run notes the replaced jobs that it took knowingly, and with any others
`batch` asks.

## What it cannot do
- A machine knows only what has arrived. Work that is submitted on both between two synchronisations runs twice, unless it has a key.
- A tool could put an older file over a newer one, and a virtual machine that is cloned with its memory keeps its boot ID. Both lost requests until
  [segments were named for their contents](names-for-contents.md). Nothing inside the home survives a tool that deletes files.
- The first command after a boot must write a segment, so it fails on a disk that is quite full, even if it only reads.
- NFS was imitated by processes with different boot IDs on one disk. No file server was tried.
