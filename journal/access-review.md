# The review of access, and of 0.3.0's changed tests

A model that wrote none of the code made both reviews, in about half an hour. No person has checked them.

## Reading what was revoked or deleted

Eleven stories ran on loopback clusters of three or four nodes. Each took access away by `revoke`, `--replace`,
`rotate-key` or `delete`, from a job's user, a named reader or a group's member, five of them in a fleet. A node was away,
or away while another got a new disk, or had been left. A copy of the home then tried `run`, `batch`, `wait`, `status`,
`fetch`, `logs` (plain, `-f`, `--tail`), `proof`, `jobs` and Python's reads, on a small and a large result, with the
worker on and then off. Its output and its files were searched for the result. Before the change, 26 of 28 tries found
it (16 of 24 for readers). Afterwards none did, nor did a `logs -f` that was already running. A half-finished download
got no further, and an old key recovered no worker. These ran with the two fixes below, which they do not reach.

**A mirror that returned after a tombstone was trimmed** served the blob until the worker had compared lists.

| Option | Why, or why not |
|---|---|
| Carry tombstones for ever | They grow without bound. |
| A slip that allows each blob | A holder that missed only the last entries could not serve. |
| **Date the blob's list by a log entry** | Chosen. Deposits work so already. The date fits in the list's first audience, so there is no further file or sync. |

The price: if the worker goes off after compaction has moved a job and before a holder has the new list, that holder
refuses the blob until the worker is back.

**Two racing successions, then a lost disk,** could give the place to the loser. A second round from the writer would let
a thief declare the winner, so each mirror counts its peers' votes and stores the winner before it shows it. Joining takes
one more round trip. Pages now wait for their sync, since a vote that a power cut takes back must not be counted.

Each fix has a test, a story in the simulator and a mutant. The first story for the tombstone let its mutant survive 3,000
seeds, because the order to drop the blob always came before the log. It now loses those orders. The first race let its
mutant survive 2,000, because the thief's node forwarded the write to the others. The mutants are now caught at seeds 763
and 39, and one that never dates a list again at 231.

**An edit that raced with its signer's removal** could be confirmed and then dropped. The removal had reached one mirror
and the edit two, and a reader with one of those two away saw a tie, and believed the removal.

| Option | Why, or why not |
|---|---|
| In a tie, wait for the third mirror | A race would stop all starts while a node is down, and a lost disk leaves the tie for good. |
| Merge the removed signer's copy too, or only what it takes away | A thief's edit could take effect after the removal was confirmed. |
| **Give notice first** | Chosen. A removal is written only on top of a notice that a majority holds, so it has every confirmed edit. It costs one more write, and no change to mirrors or readers. |

The price: if the remover's command dies between the two writes, the other can only remove the remover, until the
command is repeated.

**A worker started jobs under its old roster after 10 s** without an answer, so that one with its own mirrors could work
while the relay's were away. A revoked person could then spend a reagent. Now only its calls go on after 10 s.

## Tests changed since 0.2.0

| Change | Judgement |
|---|---|
| The simulator excused a deposit whenever a deletion met a node that was down, or two were wiped | Too wide. It is now owed by any level member that is known to have its bytes. |
| No mutant for a mirror that trusts a removed administrator | No test of the mirror caught that either. One does now: the thief's roster names the one that removed them. |
| A mirror's pinned space: 3 times the live bytes became 200 KiB | Eased for 28-byte entries, since nothing is copied any more. The old bound is back for entries of 256 bytes. |
| The mutant that confirms at the record's commit | Still not caught. The record and its policy share a datagram and a sync in every story. |
| The calm lets a revoked guest back in, and a download without the worker first waits for copies | Follow from the design: a revoked user reads nothing, and a former member serves only its worker. The results are still demanded. |
| Reads of a roster are not judged while messages are altered | A relay may withhold a roster. The next read is judged. |
| The two lost-laptop tests plant the thief's roster | As strict: an honest mirror now refuses it, and the reader's checks are the same. |
| The relay's backlogs and priorities, starts ahead in an outage, stragglers, saved cards, denylists, turns between workers, copies on all three mirrors, drops for room or age | The behaviour was replaced or removed on purpose, and its tests with it. |
| The fake relays skip a node's notice, and repeat the forgotten nodes | No limit or check changed. |
