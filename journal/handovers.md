# Handing a log to new mirrors without its worker

[The specification](../docs/spec/journal.md#handovers) has the rules. This page has their reasons. Others cover
[the models](handover-model.md), and [when mirrors act alone](mirrors-act-alone.md).

## The problem

In 0.4.0 only a running worker could move its log, and workstations are off for months. A host who replaced two disks in
turn lost such a worker's queue. If the worker's disk then failed too, confirmed results were lost and a reagent ran
twice. The [all-clear](all-clear.md) stopped those losses, but made the host wait until the last absent worker had run.
Likewise a round of reboots and one broken node kept every absent worker from starting.

## What was built

The old members seal their set, fill the new one and sign for it. That is single-decree Paxos on the next set, with the
seal as its first phase. The decision does not name a log, since a copy from any sealed quorum serves whichever ballot wins.

| | Rule | Without it |
|---|---|---|
| 1 | Each reply names the mirror's newest set, and a worker counts it only in that set. A member doubts its log after a reboot, until a set names its new boot or the worker has brought it level. | A member of the new set counts in the old. |
| 2 | A quorum is a majority that does not doubt, or else all that are not lost, if those are a majority. A leader may also count a member that has only rebooted. | A restored member signs two ballots. |
| 3 | A round fixes its voters first, and fails if one signs under another boot than it promised under. | A later loss completes a stale ballot. |
| 4 | **Seal.** A member syncs its promise, and from then on none of its votes or entries counts in that set. | A commit follows the copy. |
| 5 | **Fill.** A new member syncs the best log and highest term of a sealed quorum, and keeps them until the decision. | The new set elects an old backup. |
| 6 | **Sign.** The proposer offers the set that was signed under the highest ballot, or else its own. | One set has two successors. |
| 7 | Only the signatures of all its voters open the new set. | The same. |
| 8 | Whoever finds a sealed set finishes the handover. Nothing unseals. | A proposer's crash stops the log. |
| 9 | Mirrors that act alone need every member that is not lost. The worker needs any quorum, and counts nothing more once it has asked for a seal. | A member seals, is restored, and commits. |
| 10 | A leader keeps its term in the new set, and a candidate bids afresh. Neither takes a worse log than its own. | Two copies hold one term. |
| 11 | A member signs only for mirrors that the relay has listed, or for a set that the worker endorses. A lab's set goes only to itself. | One liar hands the log to puppets. |
| 12 | A mirror copies only bytes that the worker signed. | One liar has the honest copies overwritten. |
| 13 | Members keep the chain of handovers, from the last set that the worker signed. | An old backup cannot find its log. |
| 14 | A disk may go only when each of its logs has a whole, unsealed newest set, and every live former member has the handover. | A half-signed set loses its majority. |

A set's ID begins with a **root**, which only the worker can raise. So the set that it founds after a lost quorum overrides
any chain that it could not see. Such a set also says that it may lack commits, so that a start which learns of it before its
manifest has been copied still begins an epoch.

## What else was tried

| Option | Finding |
|---|---|
| Keep joint consensus for a running worker, and add handovers for an absent one | It forks, in a search of 11,037 states. Two old members hand over the joint manifest while the worker commits on its new set. |
| Keep both, with handovers that seal both sets of a joint manifest | It holds in 16,333 states, but leaves two mechanisms, and joint quorums in every check. |
| Sign once, with no ballots | Two members sign different sets, the third is lost, and the log is stuck (147,120 states). |
| Let a majority of mirrors act alone | It loses a commit (6,178,123 states). So nothing is repaired while a member is merely silent. |
| Let a mirror win a term, and append the change to the log | That is one mechanism too. But liars could then outrank an intact disk's log, which they must never do. Not built. |
| Let a starting worker win its term in a sealed set, and fill the next as a leader | The next set may be open already under a lower term, and the new entry would outrank its commits. Not built. So a start has the mirrors copy from each other. |

## What became simpler than the design

- **Calls name no set.** The design had a sealed member refuse votes and entries. A leader would then have needed a second
  way to send its log. It is enough that the reply says whether it counts. The model holds with that, in 1 to 7 million states for each of eight
  searches, which is about eight times as many as before.
- **A leader holds no election after a handover.** Every majority of the new set has a member that was given the highest term.
- **No pool is signed.** All of a lab's own mirrors are members, so there is no spare that a pool could name.
- **Old logs are not compacted.** That would have restarted the retention of every job. The policy has one hash of the unsigned
  entries instead, and a mirror reads them twice: once to check that hash, and once to store them.
- **The announcement stays.** It lets newcomers be fed while commits go on, and lets a member that has lost the log be filled
  again with no handover. A joint manifest of an earlier release is still finished, by one entry on both its sets.

## What went wrong on the way

- A link first left the signature out, as it does the ciphertext. Each copied entry then cost a check of a signature. The link now
  hashes all of an entry, so a datagram needs one check. But the seal does not cover the signature, so a mirror could pass off a
  leader's own entry with one bit changed as a rival's. The worker checks for that.
- The worker's signature first replaced the chain at once. The chain was the only record of the sets in between, whose members
  may hold the only copies of a result. It now stays until a committed manifest names them.
- A fill first went up to the end of the leader's log, for which two full mirrors have no room. It now goes only as far as any
  commit or recorded cancel. A fill that stalls for 2 s is tried with another quorum, which also gets past a member that lies.
- A leader that woke after a move saw its members lost, and paused reagents before it had heard of the new set. It now asks every
  mirror first.

## Cost

A commit gains 64 bytes and one signature, and no round trip. A mirror checks no signature when it appends. A leader's
handover holds a commit up for five round trips at most, which a test asserts.

These runs alternated between the program and the same one with signing left out, on a machine that other work kept at a load of 60
to 145. The first three rows are the journal's own time, from the test `processor_time_of_a_commit`.

| | Unsigned | Signed |
|---|---|---|
| A commit of 300 bytes, in µs | 45, 34, 38 | 62, 70, 49 |
| Of 4 KiB | 42, 38, 46 | 74, 77, 59 |
| Of 64 KiB | 129, 131, 136 | 154, 188, 146 |
| CPU for each job of a flood of 20,000, in ms | 3.8, 5.7, 4.9 | 3.1, 5.1, 5.7 |

So signing costs about 25 µs a commit, and the flood was too noisy to show it.

## What it does not mend

- A reboot while another node is down leaves no quorum. Only `relay vouch` can help.
- A left request survives two lost disks only if a handover finishes between the losses.
- Two old members that are restored at once, with reboots, can take a slow worker's commit after the set has moved. If the
  worker's disk is then lost too, so is that commit.
- If a disk fills just after a seal while a member doubts its store, the log can wait until that disk has room.
- Mirrors do not know whom an owner has declared dead. They may hand a log to such a mirror if it returns, and the worker still counts it as lost.
