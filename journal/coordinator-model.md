# How a fleet's coordinator was checked

**Problem.** [The coordinator](coordinator.md) must start no key twice under a lying relay with intact disks, or with
one lost, restored or cloned disk and honest mirrors. It must do so through frees, moves, recoveries and the upgrade.
The claims that it replaced had passed their own model, which had no lies, and then failed in four ways.

## Two models

One model of everything would multiply the states of the calls by those of the rosters, so there are two, in
`testing/model/src/fleet`. Both take the journal as given: a commit is one step, which only a worker's newest copy can take.

`keys.rs` has two workers and one coordinator. It keeps only whether a turn or a call's number is the present one, so
it needs no bound on tries. `offices.rs` has three workers whose rosters lag or fork, and takes each call as one step.

| Search | States |
|---|---|
| Calls that are lost, delayed and repeated | 10,439 |
| With a copy of a worker | 288,724 |
| With copies of a worker and the host, `fleet free`, a revocation, and a worker that goes back with its mirrors | 7,899,372 |
| Two moves or recoveries under a lying relay | 154,442 |
| Two with an honest relay, a late enrolment, and a machine that goes for good | 173,433 |
| The upgrade and a further appointment, under a lying relay | 68,152 |
| The same with an honest relay, and a worker that stays off | 86,961 |
| Two under a lying relay, with a hidden worker and a gap in the host's journal | 9,905,092 |
| Three under a lying relay | 40,018,006 |

The last two took eight minutes and 4 GB side by side on a busy machine, so CI leaves them out. Each of 26 flaws swaps
one rule for a simpler one, and must fail.

**What the searches found.** The small ones passed. The one with a hidden worker and a gap showed that a census which
moves forgets the workers that only its old host knew. The simulator then ran a key twice on the real state machines by
that trace. The search with three appointments refuted a proposed fix for late moves, in which a host dropped its office
on seeing a later appointment: a move of an unfinished census could still outrank the rest. Ranking censuses above moves holds.

**What cannot hold.**
- A relay can hide a worker of 0.4.0 from the administrator who upgrades the fleet, if no other worker has read of it
  either. Its keys can then run again. One test keeps that trace.
- `fleet free` of a spent key, and `--without`, are a person's word. The models excuse what follows from them.

The models leave out left edits, clocks, uploads in several parts, and liveness.

## The roster's log

`edits.rs` came with [the log](roster-log.md). It has two administrators, two hosts, a ticket with two holders, and a person who is
replaced and revoked. Any party's log can be shown to any other. Besides one start, it demands that a ticket lets one holder in, and that once
`fleet revoke` has named a time, no coordinator confirms a roster with that person's access. `offices.rs` keeps its sets of edits, since
they allow every fork that a log does. So the limit of the upgrade above is narrower in the product, where a census asks each administrator.

With three appointments, the ticket's search has 43,228,660 states and the person's 14,645,518. They pass in five minutes, so CI has two appointments.

It was written after a review had found [six faults](bugs/lies-about-the-rosters-log.md), with those fixed, and its first run found two more:
- A census waited for every administrator but its author, who may herself hold orphans that the relay keeps from the new host.
- A recovery at the same host kept the invitations, although a hidden move had let another host spend them.

The wait for administrators also blunted older tests. In the simulator's stories of a recovery, the second administrator never answered, so the
coordinator stayed shut whether or not it waited for the workers. Those stories now waive him.

## The simulator

One seed in 20 races three workers for keys while administrators move and recover the coordinator. Either the relay
answers from any of its pasts, memos and all, or one disk is lost, restored or cloned. Besides a second start, a run
fails if an accepted job loses its key, if an unused key stays blocked, or if anything stalls.

The second of those checks found what the model could not, since its batches have one call each. A batch that freed a key
in doubt and held it again lost the hold, so two workers gave receipts. The spend still kept the key to one start.

The model has no withdrawn tickets either, and a scripted story ran a key twice with one. The relay hid that a ticket was
used, the administrator withdrew it, and a recovery passed that worker over. Waiting for every withdrawn ticket would
teach administrators to waive workers. So uploads and handovers say which tickets their senders have seen used.

Two moves that overlap can stall until a recovery. `fleet coordinator` refuses the second while it can see the first.
The storms do not ask, and so recover after any such pair.
