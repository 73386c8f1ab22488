# Handing a log to new mirrors without its worker

**This is a design, and none of it is in the product.** Members still change by the worker's
[three manifests](../docs/spec/journal.md#members). [Two models](handover-model.md) search the rules below, but for those
about liars and seekers, which had only small prototypes. The sections after them come from reading the code.

## The problem

Only a running worker can move its log, and workstations are off for months. With 0.4.0, a host who replaced two disks in
turn lost such a worker's queue. If the worker's disk then failed too, confirmed results were lost and a reagent ran
twice. The [all-clear](all-clear.md) now tells the host to wait, and [mirrors copy results](mirrors-copy-to-each-other.md)
to each other. But the wait lasts until the last absent worker has run. Likewise a mirror doubts its store after a reboot
until each worker has run, so a round of patches and one broken node keep those workers from starting.

## The rules

The old members seal their set, fill the new one and sign for it. That is single-decree Paxos on the next set, with the
seal as its first phase. The decision does not name a log, since a copy from any sealed quorum serves whichever ballot wins.

| | Rule | Without it |
|---|---|---|
| 1 | A set has a number, and names each member by address and **boot**. A member with another boot, or named with none, doubts. Every call names its set, and a mirror serves only its newest. | An old append counts in the new set. |
| 2 | A **quorum** is a majority that does not doubt, or else all that are not lost, if those are a majority. A running worker's appends may still count an unproven member. | A restored member signs two ballots. |
| 3 | A round first fixes its **view** of the boots and losses, and counts afresh if that changes. | A later loss completes a stale ballot. |
| 4 | **Seal.** A member syncs its promise of a ballot, refuses that set's votes and appends for good, and reports its log, its term and what it last signed. | A commit follows the copy. |
| 5 | **Fill.** Each new member syncs the best log and highest term of a sealed quorum, unless its own are better or it knows a later set. It gives a receipt with its boot, and keeps the copy until the decision. | The new set elects an old backup. |
| 6 | **Sign.** The proposer offers the set that its quorum signed under the highest ballot, or else its own, with receipts from a majority of that. A member signs unless it has promised a higher ballot. | One set has two successors. |
| 7 | A quorum's signatures under one ballot are the **handover**. Only that opens the new set, and lets former members drop their copies. | The same. |
| 8 | Any member or worker that finds a sealed set finishes the handover. Nothing unseals. | A proposer's crash stops the log. |
| 9 | Mirrors that act alone need every member that is not lost. The worker may use any quorum, once it has stopped counting its appends. | A member seals, is restored, and commits. |
| 10 | A worker wins a new term in each new set. It takes a log or a term only if that beats its own. | A forged handover empties its log. |
| 11 | A member signs only for a set within the **pool**: the relay's list, or one that the worker signed for a lab. For a lab, the relay's word never makes a member lost. | One liar hands the log to puppets. |
| 12 | A mirror copies only bytes that the worker signed. | One liar has the honest copies overwritten. |
| 13 | Members keep the **chain** of handovers. A seeker checks it from a set that the worker signed, and believes the last set once a quorum of it answers unsealed. | An old backup cannot find its log. |
| 14 | A disk may go only when each of its logs has a whole, unsealed newest set, and every live former member has the handover. | A half-signed set loses its majority. |

A handover to the same addresses names their new boots, and so ends a reboot's doubt. It needs every member up.

## What else was tried

| Option | Finding |
|---|---|
| Keep the three manifests for a running worker, and add handovers for an absent one | It forks, in a search of 11,037 states. Two old members hand over the joint manifest while the worker commits on its new set. |
| Keep both, with handovers that seal both sets of a joint manifest | It holds in 16,333 states, but leaves two mechanisms, and joint quorums in every check. It is kept only for the upgrade. |
| Sign once, with no ballots | Two members sign different sets, the third is lost, and the log is stuck (147,120 states). |
| Let a majority of mirrors act alone | It loses a commit (6,178,123 states). So nothing is repaired while a member is merely silent. |

The first row is why no part has been built alone. The mirrors' half is unsafe beside today's worker, and the worker's
half gains nothing by itself.

## Where the code needs more than the rules

1. **Sign every entry, not each batch's head.** A crash can cut a batch short on a mirror, and `Leader::held_in` counts
   whatever end a mirror reports. So a commit could lie on a majority with no signed head. An entry is already a group
   commit. One that ends in a signature of all its bytes proves itself, and its link need not change. Measure what that
   costs a flood of jobs.
2. **The policy must carry `first_seq`.** Mirrors cannot read a manifest, so a liar could offer a genuine log without its
   beginning.
3. **A fill is not atomic**, as it is in the model. A source could show a genuine head, and then send a stale branch,
   which cuts off committed entries. So check the links back from the head before cutting anything. Store the term before
   the entries, since `Index::adds_up` refuses a log that is ahead of its ballot.
4. **Rules 6 and 11 conflict.** A half-signed set must be offered again, even after its newcomer's disk was replaced, and
   then nobody may sign it. So a pool must not shrink while a set lasts. An offer also keeps its receipts, so that the next
   proposer can show them.
5. **A mirror can lose one log and keep its address and boot**, through `Mirror::reclaim`. That must void its receipt. It
   stays lost in that set, whatever a replayed fill brings, as `dropped` ensures for appends today.
6. **Only the proposer assembles signatures.** Anybody can check a majority, but only the proposer knows its view. A ballot
   has a random part, so that a restored proposer does not use one twice.
7. **A handover must not erase a gap.** Today the worker sees for itself that most members were restored. So a set counts
   the handovers made in that state, and the manifest holds the count that the worker has acted on.
8. **Rule 2 is stricter than today.** With one member silent and another rebooted, there is no quorum. Today a running
   worker then replaces the silent one, and pauses reagents. To keep that, `Level`, `awaited` and `unheard` stay for the
   worker's own starts, and a leader's ballot [counts the member that doubts](handover-model.md#what-the-searches-added-to-the-rules).
   After a [lost quorum](../docs/spec/journal.md#a-lost-quorum) the worker signs a new **root**, a set that overrides every
   chain of an earlier one. A root that races a handover is not modelled, and is the riskiest part of this design.
9. **A running worker goes first.** A seal stops its commits. So mirrors act alone only for a worker that they have not
   heard for a while, and every proposer copies the bulk before it seals.

## Values and machines

They belong in a crate of their own, since the journal, the mirror and the client all use them.

```text
seat      address, node?, boot?            the boot is the number by which a mirror names its doubt today
set ID    root (term, seq), number         ordered; the root is the manifest that began the chain
set       worker, ID, seats, gaps
ballot    round, random number
receipt   a newcomer's signature of: worker, the old set's ID, its boot
offer     set, receipts
handover  ballot, set, signatures of both and of the old set's addresses
chain     the signed root, each handover that changed addresses, and the last

Seal(ID, ballot)                  ->  Promise(boot, log's end, term, last signed offer), or a higher ballot, or the chain
Fill(ID, the quorum's promises)   ->  Receipt
Sign(ballot, offer)               ->  Signature(boot), or a higher ballot
Learn(chain)                      ->  the newest ID that it has
```

An **acceptor** is a mirror's state for one log. It is stored as a record, outlives the log, and replies only once synced.

| State | Serves | Leaves it by |
|---|---|---|
| Filled | Nothing but the handover's messages | A handover. That opens it if it is a member, doubting unless its boot is named, and otherwise frees the copy. |
| Open | Everything, for calls that name its set | A seal, or a later chain |
| Sealed | The handover's messages, and the reads of a fill or of the worker | A handover or a later root |
| Former | The chain, and its blobs until the members have them | A fill |
| Lost | The chain | A fill for a later set |

A member that stays is sealed in the old set and filled for the next at once. A **round** runs in a member or in the
worker. It fixes its view, seals, fills, collects signatures and spreads the chain, and begins again after a pause if it is
outbid or its view changes. A running worker then wins its term as `Election::as_incumbent` does today.

## Logs of earlier releases

Their set is derived from the last manifest, with no boots. If that manifest is joint, the worker's first handover seals
both of its sets. A change that was only announced is dropped, as at every start today. Old entries stay unsigned, so it is
not enough that the worker has run: its first start must also compact them away. The all-clear names each worker that has
yet to do so.

## The code to change

Steps 1 and 2 are safe alone. Steps 3 and 4 must arrive together, and only then may mirrors propose.

| Step | Where | What |
|---|---|---|
| 1 | protocol `mirror/entry.rs`, `policy.rs`; journal `log/` | Signed entries, `first_seq` and the pool in the policy, and the first start's compaction |
| 2 | The new crate | The values, the acceptor and the round |
| 3 | protocol `mirror.rs` | Calls name their set. That restricts, so it takes [new messages](../docs/spec/changes.md#adding-something). |
| 3 | mirror `store/record.rs`, `store/index.rs`, `calls.rs` | Store the acceptor, and consult it in `Call::under`. The chain replaces the call `Retire`. |
| 3 | mirror `survey/`, `machine/copies.rs` | A topic for entries. A fill takes the union of the quorum's results and left items, listed after the seal, and a deletion beats it. Members that stay take it too. Today each copy needs a check of the policy, which a sealed set cannot pass, so a fill goes by the best sealed log's policy. |
| 3 | mirror `checks.rs`, `machine/access.rs` | A check names its set and follows the chain. A sealed member answers none, and does not count itself. |
| 3 | mirror `machine/left.rs`, `machine/locate.rs`; client `core/left/`, `core/locate.rs` | A sealed member takes no item. A client counts receipts within one set, and is given the chain. |
| 4 | journal `leader/membership.rs`, `manifest.rs`, `leader.rs` | A round replaces the three manifests. `Change` is only read, and `quorums()` goes. `placement.rs` moves to where mirrors can use it. |
| 4 | journal `election.rs`, `election/`, `leader/losses.rs` | The voters are the chain's last set, and a start finishes a sealed one. A lost quorum signs a root. |
| 5 | mirror `census/` | Its shortages start rounds. A sealed set, a former member that has not heard, and an unsigned log each withhold the all-clear. |

## What it will not mend

- A reboot while another node is down leaves no quorum. Only the host's word that the disk was not restored can help.
- A left request survives two lost disks only if a handover finishes between the losses.
- Two old members that are restored at once, with reboots, can take a slow worker's commit after the set has moved. If the
  worker's disk is then lost too, so is that commit. Today no set moves without its worker.
