# A log without snapshots

**Problem.** The journal must stay bounded, be copied to mirrors that cannot read it, and never drop a synced entry in
silence, because a dropped start is a second run. Every ready-made store that was tried lost commits or returned wrong
values after one flipped byte, with its default settings.

**Options for bounding it.**

- *Snapshots.* A second format, a second transfer protocol and an atomic swap on every mirror. A week of results would be
  written and sent again each time. Not built.
- *Append again, then trim.* Jobs expire in about the order they were written, so little is copied. Mirrors need one more
  call. Built. The log's own state (epoch, members, envelope) is a whole manifest in each of its own entries, about 4 KB
  with three members, so a trim can never cut it off.
  [compaction-by-carrying.md](compaction-by-carrying.md) has the worker's side.

**One rule for opening.** The first plan had a generation number in a state file, to say which segments were current
while a mirror's log was being adopted. It proved needless. Opening splits the files into chained runs and keeps the best
complete one. That also covers a torn tail, half-finished removals and a missing segment, and no state file can disagree
with it. A test fails the disk at every step of an adoption.

**Torn or damaged.** Several flushes are in flight, and unsynced writes land in any order, so an intact frame after a bad
one proves nothing. Each frame therefore says what was synced when it was written. Damage to the last frames still looks
like a tear, so safety does not rest on the difference: every start asks the mirrors. The difference decides only the message.

**Resending.** Measured in virtual time at a 40 ms round trip with 1% loss on each leg, 2,000 commits, one every 500 ms:

| After a timeout | p99 | Bytes, against no loss |
|---|---|---|
| Ask the mirror what it lacks | 145 ms | 1.06 |
| Resend at once if at most 32 KiB is outstanding | 105 ms | 1.07 |

The second was kept. The two differ by one constant, `BLIND_RESEND_BYTES`. With a commit every 5 ms, later replies reveal
the gap first and both give 80 ms, at 1.44 times the bytes: everything after a gap is sent again, to each mirror apart.

**A bug that random lies found.** A mirror that alternated between knowing the worker and not knowing it got a fresh
window each time, and traffic grew without limit: past 10,000 messages in one instant. A mirror now keeps its window
while it is not being fed. Two related ways to multiply traffic were closed in the same search: a mirror has one open
question at a time, and waits 250 ms after denying what it had confirmed.

## Restarting with a million records

It took 2 to 3 s, against a target of 2. The guess was that reading the journal twice was to blame: once to find the best log,
and once to replay it after the election. A profile put all copying from the kernel at 15% and both CRC passes at 5%, and
lookups in the tree of jobs at 38%. One pass would also have to replay a log that the election may yet replace, so both stay.

| Build | Seconds from start to `serving`, taken in turn |
|---|---|
| Before (37691e8) | 2.47, 2.19, 2.47 |
| mimalloc, smaller reads, and IDs compared without `memcmp` | 2.05, 2.14, 1.63 |
| mimalloc, smaller reads into reused buffers, and ended jobs kept out of the tree until the replay is over | 1.72, 1.96, 1.94 |

The runs are noisy, and the last two rows overlap. Two more pairs on a shared machine gave 1.61 and 1.64 against 1.42 and
1.20. The faster comparison left the tree at 30% of the profile, since the cost is cache misses, so it was not kept.

Once results lay beside their entries, copying from the kernel was two fifths of the profile. The replay now skips the results of any frame of 32 KiB or more
(4fb2f22). In four runs each, in turn, the CPU time until `serving` went from 1.49 to 1.80 s to 1.31 to 1.61 s. `footprint --nodes 1 --jobs 333334 --slots 16` then took
1.91, 2.16 and 2.24 s to a new job's result, so **2 s is still not shown**. All of that was in memory, without link-time optimization, at load averages of 25 to 70.
The first pass still reads and checks every result.
