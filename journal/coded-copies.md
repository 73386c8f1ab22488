# Coded copies, on paper

**Problem.** Two whole copies in and one out are 10.4 GB of [the flood](the-flood-on-the-merged-code.md), and the nodes' bytes bind it. The goal beyond a quarter of NATS's wait
is 0.15, or about 6 s. Could an erasure code reach that? Nothing here was built or measured.

## What it would gain

With three nodes, the only code that bears the loss of one is two halves and their parity. Each node gets half of a result, so 1.5 bytes come in for each, and not 2.

| For each byte of result | In | Out | In all | On disks | Up the lab's line |
|---|---|---|---|---|---|
| Two copies, sent once | 2 | 2 | 4 | 2 | 1 |
| Two copies, each sent to its node, as small results are in a rush | 2 | 1 | 3 | 2 | 2 |
| Coded, and sent once to the client's node, which makes the parity | 2 | 2 | 4 | 1.5 | 1 |
| Coded, each part sent to its node, and joined at the client's | 2 | 1.5 | 3.5 | 1.5 | 1.5 |
| Coded, with the whole sent to the client's node, which keeps half | 2 | 1 | 3 | 1.5 | 2 |
| Coded, and the client takes a half from each of two nodes | 1.5 | 1 | 2.5 | 1.5 | 1.5 |

**The client needs the whole, and that undoes the gain.** Only the last row moves fewer bytes than today's best, by a sixth. It needs three links for each worker and two for each
client, which is 28,500 logins in place of 16,000, and so about 1.5 s more at the start. Each commit and each delivery also takes half as many packets again. A sixth of the bytes is
worth about 1 s of 13. So on three nodes it gains nothing but a quarter of the disks.

Wider codes do better, as four parts and one parity need 1.25 bytes. But they need five nodes, and five nodes share the load of whole copies too. Nine nodes
[added 5.7 to 7.1 s](receipts-first.md#variants), so more nodes already reach the goal.

## What it would risk

- **A commit would wait for all three nodes.** Any two parts give the result, but it survives a further loss only once all three are synced. The slowest node would set every commit,
  where today the worker chooses the two best.
- **With a node down, it must fall back to whole copies.** So both ways stay in the code, with a change between them at the worst moment.
- **Elections rest on any majority having a whole copy.** Two mirrors would have to join parts before a rebuilt worker could read an entry's results. The witness's rules, surveys,
  handovers and the all-clear would each need a new model.
- **One surviving disk has nothing,** where today it has two thirds of the results. A repair reads two parts for each that it writes.
- **A mirror could no longer serve a deposit alone,** and an absent worker's results would need two mirrors that are up.

## Choice

Not worth building for speed. If disks come to bind, large results that have been kept for a day could be coded by the mirrors afterwards, which touches no commit.
