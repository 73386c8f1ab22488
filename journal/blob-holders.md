# Two holders for a blob

**Problem.** Results over 96 KiB are 1.2% of the flood's jobs and 42% of its bytes, and the bytes into the relay's nodes
bind. Each blob went to all three mirrors, although its outcome waited for only two.

**Choice.** A blob goes to two members. First come the mirror on the node of the worker's bulk link, and then the one on
the node of a client to which the pieces are pushed, since the bytes reach those nodes anyway. The outcome names the
holders, so a reader's first pull goes to one of them.

Nine workers and three nodes on one machine, one run each. The figure is the nodes' `received_bytes` for each byte of
result. It counts what a mirror hands to its own node, which crosses no network.

| Results | 0.2.0 | Two holders |
|---|---|---|
| 108 of 300 KB, pushed | 3.08 | 2.07 |
| 54 of 8 MB, pulled | 4.57 | 3.71 |

Learning each mirror's node from its first report would have cost a round trip, on the first blob of each connection,
which in a flood is nearly every blob. The relay's list now has the nodes' IDs instead.

## When a holder is replaced

Since [mirrors copy to each other](mirrors-copy-to-each-other.md), a holder that is down is waited for only if no other has most of its pieces.

The third mirror gets no pieces, so nothing shows that it would be faster. These limits come from reasoning and from
tests in virtual time, and were not tuned on a flood.

| Sign | Wait | Why |
|---|---|---|
| It is full, or it is down with at most 8 MiB of the blob | None | A flood's results must not wait for a dead node. |
| It is 24 MiB behind the other holder | 0.4 s | A holder that is only a little slower sets the pace. Starting again would cost more. |
| It answers later than another member | 4 s | A busy relay holds back pieces for all other nodes alike, and a shorter wait would bring the third copy back. |
| The same, when it has or may have part of the blob, or it is down with more | 0.1 s a piece, up to a minute | All of that would be sent again. With 4 s, a busy disk made the transfer start again on the third. |
| It is silent about a result that no job waits for | 15 minutes | A node's restart must not send two thirds of a week's results up the lab's line again. |

A holder that was replaced for its pace is not chosen again for that reason, or two slow ones would take turns. What it
had stays until the blob is deleted. While the relay works off an outage, a new result waits on its worker for up to 30 s.

A holder that was down used to be replaced at once. So a result was sent again whenever a holder's node was the last
to come back from a restart. Waiting is not enough by itself: what the other holder
gets meanwhile crosses the uplink twice, so it pauses too. The price is up to a minute, once, when such a holder is really dead. The wait runs from the
holder's first silence, so one that went down well before a long outage can still be replaced as that ends.

That was also our guess when an outside check killed all three nodes at 60% of a result, under 1% loss, and the worker sent 1.6 times its size. The
guess was wrong, and the run failed just as before. One holder was 24 MiB behind when the line broke, and 0.4 s into the outage it was judged too slow, for
good. A new connection now forgets that judgement.

**What went wrong.** The journal took "these mirrors have every blob" to hold for any subset of them. When three members
shrank to one, it retired both holders at once. The simulator found that. An outside check also found that nothing told
a host when a replaced disk's blobs had been copied again, which `short_of_copies` now does.

Tens of thousands of seeds found two more losses. Members that were leaving counted neither as members nor as former ones
while the change was under way, so a worker whose disk lacked a blob called it lost, and let its holders go. And a worker
deleted a whole folder because a clone had sealed an interrupted result from a damaged copy of it.

## The ways of a blob

A throwaway change to 0608ef6 switched off each head start. The machine was busy with other work, so the round trip was
set to 200 ms, which the load disturbs least. Times are in seconds, as the median of three runs.

| Without | One of 200 KB | One of 8 MB | 200 of 200 KB | 40 of 3 MB |
|---|---|---|---|---|
| Nothing | 1.87 | 2.81 | 3.52 | 3.34 |
| Pushes | 2.08 | 2.82 | 3.49 | 3.18 |
| Sealing in one pass, so that each blob waits for a commit and is not pushed | 2.29 | 2.93 | 4.27 | 3.73 |
| Reading ahead | 1.87 | 2.76 | 3.46 | 3.37 |

- **Sealing in one pass is deleted.** Its gain was the commit that it did not wait for, and only giving blocks back needs
  that commit. So every blob is now hashed and then sealed at once. Output that changes three times under that is kept
  for the owner, where one pass used to deliver a snapshot of it. The new way was not timed against the old.
- **Pushes stay.** They save a round trip, and a byte into the nodes for each byte of result.
- **Previews stay.** A result of 100 MB over two lines of 12 MB/s took 9.8, 11.5 and 24.5 s with them, and 17.4, 19.9 and
  24.2 s without.
- **Reading ahead stays, and was not measured again where it matters.** It does nothing for the command line, or for a
  Rust loop that takes one ending at a time. It is for Python's loop, which it [once made eight times faster](a-far-relay.md).
- **There are still two caches** for bytes that come before their key: the core's for small outcomes, and the inbox for
  pushed pieces. They were not joined.

A 2 GB result on loopback took 14.3, 15.8 and 19.3 s at 0608ef6, and 12.9, 14.6 and 21.8 s with 0.2.0, from the request to
the saved file. The load on the machine hides any difference.

## A test that failed on a saturated disk

`mirroring_resumes_after_every_party_restarts` allowed the worker 44 MiB in all for a blob of 24, cut at 20. With 5 to 15% of syncs delayed by up to 10 or
20 s, it failed in 5 runs of 60. In each, a holder had stalled for 4 to 9 s with under half of the blob, and was replaced, as it should be. The test took those
bytes for a transfer that began again. It now waits until two mirrors have 19 MiB, restarts all three, and counts what each is sent after that. It passed
60 of 60 runs under the same delays, and fails if a mirror forgets a partial blob.

## A holder that was rolled back

Seed 707882 at bf9b6d9 restored the only node's disk to 8 days before. The journal found that out and mended the log, 2 s before the worker went off. The blobs have
sessions of their own, which were idle, and their next ping was up to 2 minutes away. So the mirror had the result and, by our reading, an old list of its readers, and served nobody.

The journal now tells the blobs' manager of any restart that it sees, and that pings at once. The ping finds the restart in its own session, so no second way of mending
was added. The change gives that seed another story, so its passing shows nothing. `a_holder_that_was_rolled_back_is_mended_with_its_journal` does, and fails without the
ping. The timed pings stay, since an idle journal sees no restart.
