# Mirrors copy to each other

**Problem.** Only a running worker could make a lost copy again. Scripts on real processes showed three costs of that.

- A result had two holders among the mirrors, and was lost with them and the worker's disk, although a third member survived.
- Every repair went up the lab's line, and was billed to it.
- When a holder died at 80 MB of a 120 MB upload, the upload stood for a minute and began again.

**Choice.** There are two parts, and neither has any I/O.

| Part | Its job |
|---|---|
| `Copier`, in the blob store | Pulls the pieces that it is told to want. |
| `Surveyor`, with a `Round` for each worker | Compares what the members hold, and decides what this mirror wants. It also brings left items and small results. |

A running worker gives the `Copier` its orders directly. A `Round` takes any members and any sources, so that it can also fill a new set.

## Options

These were weighed by reasoning, and only the chosen ones were built.

| Question | Rejected | Chosen, and why |
|---|---|---|
| Who drives a copy? | The holder pushes, with a worker's `Replicator`. The taker would have to trust any member's write, and could not pace its own disk. | The taker pulls. The source then checks the policy and deletions as for any download, so there is no second rule of access. |
| How is a piece checked without its key? | A checksum, which the relay could forge for a lab's own mirrors. A session for each pair of mirrors, with its restarts. | The source signs each piece, which needs no state. |
| What is compared? | Equal digests, as between replicas. Two of three members hold each blob, so no two lists are alike. | The digests of the last round that found nothing short. Lists are read only if one has changed. |
| Does the worker still order repairs? | Leaving all to the surveys. A job that waits for its second holder would wait for a round, and nothing would send what no mirror has. | It orders a fetch, and sends the pieces itself if that fails. |
| Which results get a third copy? | All, which is the cost that [two holders](blob-holders.md) removed. | Keyed ones that are still uncollected after a few seconds. |

A signature shows only that the source sent those bytes. So one lying mirror can now spread a false copy, where a worker used to repair from its own disk. The
relay's mirrors have one host, who could spoil them all anyway. A lab's own mirrors take nothing from the relay's, so a move into the lab is still sent by
the worker. A mirror that could check a piece against a hash from the worker would end both limits.

## Measured

One run each, on a machine that was busy with other work.

| Case | Before | After |
|---|---|---|
| Twelve idle workers with 96 MB stored. Bytes that the labs send when a disk is replaced | Every lost copy | 1 MB |
| The same, when three nodes are added | Every moved copy | 2 MB |
| A node dies at 80 MB of 120, on a line of 10 MB/s | 87, 84 and 89 s, with 201 to 203 MB sent | 17, 15 and 15 s for the three nodes, with 120 MB sent |

The time from the start of a node with an empty disk until every copy was whole again, on loopback, with no copy made twice:

| Lost | Worker on | Worker off, with the survey's 2 s of grace |
|---|---|---|
| One blob of 1 GB | 2.1 s | 4.7 s |
| 1,200 blobs of 150 KB | 2.5 s | 3.5 s |

What a repair adds to the wait of live jobs was not measured, nor what the surveys of thousands of workers cost.

## What went wrong

- **A repair was made twice.** A member made the lost copy again after 2 s. The worker replaced the lost member 2 s later, still believed that the first had
  nothing, and had the newcomer fetch it too. A worker that loses a holder now asks the others again before it chooses.
- **A test seemed to show 200 pieces sent twice** after a restart of every node. We guessed that the third mirror was sent what was still on its way to the
  source, and let it fetch those pieces too. The count did not move: they had been sent to dead nodes, before the worker knew. The change stayed, since it made
  the code shorter.
- **The second way of repair hid faults in the first.** Five mutants of the worker's replicator survived their stories, since a survey or a fetch mended what they
  broke. Those stories now run with surveys lost, or with no fetches ordered.

## What copying does not do

A small keyed result gets no spare copy while all three members are well, but only once one is lost. Its deposit is made 250 ms after the outcome, too soon to
say that nobody collects it, and a later entry to say so would cost each such job a commit.

A worker that finds most of its members gone begins a new epoch, whatever the last one holds. So a copied left job
[still does not run](bugs/a-left-job-is-lost-with-two-disks.md) after two losses. That needs new members, and not only copies.
