# What the simulator found

A seed replays only at the commit that it was run on, since any change shifts the random choices. So each fault but
the seventh got a directed test in `crates/journal/tests/journal/members.rs`, which was seen to fail without its fix.
All are in the journal. None came from the client, the router or the worker's job logic.

| | Fault | How it showed | Fix |
|---|---|---|---|
| 1 | An old disk whose members had all been replaced overlooked one silent node, "since a committed entry is on two". After drains the log was on that one node alone | A new epoch on an old log; 1 seed in 3,000 | Only a worker with no log overlooks a node (d0a6c28) |
| 2 | A node that was down *and* draining was assumed to be empty, though its worker had not moved yet | A worker with one flipped bit began an empty epoch, and forgot a finished job; 1 in 8,000 | Such a node is waited for (d0a6c28) |
| 3 | The same, for a folder from before the first start | 1 in 8,000 | A node is overlooked only where a worker would have had three members (e5608dd) |
| 4 | A starting copy asked mirror B, the live copy then moved the log from A to B, and A said "retired". B's old answer counted as proof that the log was nowhere | A second epoch beside a live one; 1 in 20,000 | After each loss that it learns of, it asks every mirror again (8673977) |
| 5 | A trim left by an earlier run took effect only once the *newest* manifest was committed. With a change of members under way, the worker replayed and began to compact entries that then vanished | The worker stopped with "entry 56 is not held"; 1 in 3,000 | The trim takes effect with the record of the term (d0a6c28) |
| 6 | A sole mirror that was wiped while every node was draining was never replaced | Jobs waited for ever; 12 in 3,000 | A draining node is better than none (d0a6c28) |
| 7 | A start waited for a retired mirror's successors although it knew that they were wiped | A stall; 1 in 20,000 | Members that are gone are not waited for (8673977); no directed test |
| 8 | A mirror retired long ago, then made a member again and rolled back or half refilled, still named a successor that had since been wiped. A start waited for it | A stall with honest mirrors; seeds 31,133 and 51,919 of the first long run | A mirror says in which term it was retired, and a log of a later term ignores its successors |
| 9 | A sole member was rolled back after the log had left it, so nothing ever corrected it. A week later an old copy of the worker won its vote and asked nobody else | A job ran twice; 1 in 100,000 | A start with one member first asks every listed mirror, for up to 1 s |
| 10 | A mirror went back to an older term's entry with the same number as the leader's last. The leader compared lengths, and sent nothing | A start that never committed; 1 in 100,000 | A mirror without the leader's term is sent that term's record again |
| 11 | A copy from an old backup won its term, and acted on its old list of own mirrors before it had read the journal's later one. It dropped a sound member. `worker recover` with one `--mirror` of three did the same | A needless new epoch when a second mirror was wiped; seed 16,161 at a78f890, after unrelated changes had shifted the seeds | Members stay until the settings have been read, unless a majority is lost (485c598) |

Faults 1 to 4 and 9 share a cause: concluding that no later log exists. That is the one step that does not rest on two majorities
meeting, so every shortcut in it was unsafe in some history.

After the fix for 10, seeds 0 to 99,999 were run again from the start, and all passed (54f7755).

## A gap that was first left open
A folder from before the first start, restored after a one-mirror cluster had grown to three nodes and while that one mirror
was down, began an empty epoch and reopened spent keys (1 seed in 20,000). No disk can tell it from a new worker, and a new
worker overlooked one silent node. At first that leniency was kept and the case was left out of the runs, because setting up
a worker while a node is down is far more common. That was the wrong trade: the wait costs only time, and the gap cost a right
answer. Now a worker with no log waits for every listed node, even if it has mirrors of its own, which also replaces the fixes
for 1 to 3. The runs restore such folders again, and `recovery.rs` has the directed test.

## A second gap that was first left open
The fix for 9 only narrowed it: if the mirror with the later log was also unreachable, the old copy still won. Such a start
now waits ([terms-and-members.md](terms-and-members.md#two-old-disks)).

## Where the simulator was wrong
- It expected no new epoch after one wipe, forgetting that drains can leave a worker with one mirror.
- It rolled a node back to a mirror that the owner had already, truthfully, declared dead.
- It called any failure to unpack inputs a loss, but a fenced copy may find them gone after the live copy has finished the job.
  The checker now judges the outcome that a user sees.
- It expected a client to follow an alias that came, unasked for by any wait, after *unknown*.
- It expected a start to get past a hostile mirror that names long-dead successors. The worker rightly waits and says for whom,
  and the owner now declares them dead.
- A process that ended on hearing of its link went on dialling. Its ghost took the route from the copy that was kept, and seed
  33,012 stalled at c6c581a. Only a running process now checks its link (3d5b478).

## Where it was blind
- *Term not kept on disk* survived 4,000 seeds of independent liars. It needs all mirrors to go back to one past together, twice.
  A plot that does that catches it.
- The model found that a retired mirror vouched for the first part of its refill. No seed had, since logs fitted in one message
  and rarely came back to a mirror. With large outputs and drains in turn, that mutant is caught too.
- Once a start heard every mirror, two mutants survived 15,000 to 20,000 seeds: the refill without a change of members, and
  the retired mirror that vouches early. The likely reason is that a random cut lasts 6 s at most, and then the mirror with the
  latest log corrects the old copy. Two plots now keep that mirror silent, and catch them at seeds 0 and 1 (5adc678). Running
  their directed tests from `mutate.py` would have been less work, but would have left the simulator as blind as before.

Random faults found the shallow bugs within minutes, and the deep ones only once a plot pointed at them.

## Three failures at eb1261d

Seeds 0 to 100,007 gave three failures. No job started twice in any.

- **91124, output gone undelivered.** A job leaves a FIFO beside 8 MiB, so its folder is to be kept. Once the blob was stored, the worker pruned the
  delivered files from the folder, *before* any further commit. A clone had already won the next term, found no whole blob, and signed `interrupted`
  with no result. The first copy was then fenced, with nothing that tied the blob to the job. Pruning now waits for a commit.
- **93394, an expired request accepted.** An entry's reading of the clock was taken when its batch opened, so a receipt in it could be later. A clone
  whose wall clock was behind went on from the reading. The entry is now dated when it is closed.
- **65314, no progress.** The same fault, seen from the other side. Printing each entry at eb1261d showed a batch that opened before a leap of 7 days
  and took a new floor after it, so its reading (1,800,007,208,488) was a week under its own floor (1,800,604,801,157). The worker restarted with its
  wall clock a year behind, went on from that reading, and gave clients a time whose deadlines were all under the floor. The rollback in the trace, which
  was the first suspect, played no part. Dating an entry when it is closed keeps such entries from being written. Journals may hold one already, so
  replaying a floor now also raises worker time to it.

Any change shifts the seeds, so each has a directed test that fails without its fix: `retention.rs` and `packing.rs` in `crates/worker/tests/stories`,
and `worker_time_is_never_under_the_floor`. At ae27897 seeds 0 to 99,999 pass.

65314 is also a scripted story, `a_worker_rolled_back_under_a_wrong_clock_takes_new_jobs`, which rolls the worker back after each event of that
leap. With both fixes taken out it fails as the seed did, with "the worker takes no new job". With them it passes.

## The witness, at 1c41283

Each seed's fix was confirmed on that commit, with the faulty state printed. Each fix has a test in `crates/journal/tests/journal/witnesses.rs` that fails without it.

- **94090, small results lost.** A clone last heard the two holders at entry 100, and then copied entry 111 from the witness. Judging by those
  old answers, it concluded that no mirror had the results, took the entries without them, and later answered `expired` for five owed jobs. Now only
  an answer to a call made after the witness showed the entry rules a holder out, and only for the entries shown.
- **One result lost in a rebuild, which no seed showed.** The outside check met it on real processes. Compaction carries several results in one entry,
  and if they had different witnesses, no mirror has that entry whole. The rebuild took one mirror's copy and did without the rest. It now puts the
  entry together from all their answers.
- **29 seeds, such as 3960: a member never caught up.** Entries from before the present term and set must go with their results. A member that became
  the witness while it lacked some was left out of ordinary appends, and the late ones begin only after those entries. It is now fed like any other
  member until it has them.

Seed 64874 of the same commit left a deleted blob on a drained mirror. The order to drop it failed once, and was forgotten when the mirror's role
changed. Open orders now outlast that.

## An old order to drop a blob

Seeds 34756, 89260 and 91224 of 1c41283 lost copies of an owed blob, and the first lost the last one. A mirror had left the worker's set, been told to drop
its blobs, come back, been filled again and restarted. A restart forgets which calls a session has had, so the relay could replay that order, and the mirror
obeyed it. 0.2.0's orders had no guard either.

Echoing the session's instance would have stopped a replay after a restart, but not an order that was merely delayed. So each report names a moment of the
mirror's run, and a drop counts only if it names one that follows every order to keep that blob. `an_old_order_to_drop_deletes_nothing` tests both ways.

## The last five seeds

Of seeds 0 to 100,799, two failed at ae91080, where 57 did at 1c41283. Three of those 57 had stopped failing untraced, and were run again at 1c41283.

- **54500: a deletion that never commits.** Two mirrors had promised room to blobs, and their disks then filled from outside. They wrote the promised
  pieces down to the last byte, and each retry took what the log's filler gave up. So no entry fitted, not even the deletion that would have freed room.
  It was first thought to cost only room, but it stopped the worker. Each write of pieces now measures the disk and leaves half of the journals' margin.
  The first fix counted the pieces' bytes, and failed, since a piece takes a whole slot.
- **20759: the story was wrong.** Its host replaced both holders' disks while the worker was off, and the check came 0.2 s after the worker's return.
  The check is unchanged, and such a story now first waits for the copy.
- **65651: no mirror served an owed result.** Compaction had trimmed the log past the date on the blob's list of readers, and the new list was still
  unsent when the worker went off. An order that came during a probe waited for the next timed one, which every report put off, so a long upload also
  held up deletions. Such an order now leaves with the next report, and the seed passes at 1c41283 with that alone. A worker that stops within that
  round trip still leaves the result unserved until it is back or rebuilt.
- **58493: the story was wrong.** A worker with one mirror was copied beside its shims, and the copy that had stored a result was thrown away. That is
  the loss of one of its two disks, and is now counted as one.
- **94980: a deleted blob stayed.** It was deleted in the 5 ms in which leaving members were neither members nor former ones. 5d20285 closed that gap.

The first two are now scripted stories in `testing/sim/src/story/scripted/holders.rs`, each with a mutant. The third has a test beside the replicator.

## Full mirrors, at e08f78a

- **64088 and 80778: a queue that stops for good under a quota.** Each of three mirrors was full of results that the other two had refused. None was on a
  quorum, so none had an outcome that a user could delete. It came with two holders: when all three got every blob, they filled alike. The worker now
  withdraws another result's lone copy from each mirror that stands in the way of the smallest, and sends that again afterwards. Dropping every lone
  copy would be simpler, but one saves its result if the worker's disk is lost. Both seeds pass at that commit with this alone, and a scripted story has the mutant.
- **30307: the check was wrong.** The mirrors had erased the deleted results, and used the room for copies that they lacked, so their disks did not
  shrink. Where they do not, the check now searches every mirror for each erased result's bytes.

## Two repairs, at a051f02

- **59814: a repair that stood still.** A worker was paused for days with many pieces on their way. Each late answer counted for at most eight usual trips,
  but each also raised the usual trip, which became hours. A piece that was lost just then was given that long to arrive. A laptop that sleeps in a download
  could do the same. Such answers now count once, the seed passes at that commit, and `many_answers_that_waited_out_one_pause_count_once` fails without the fix.
- **11857: the story was wrong**, as for 58493, but here the set shrank to one mirror only in the calm.

## The long runs before 0.3.0

| Commit | Of the first 100,800 seeds, these failed |
|---|---|
| e08f78a | 82 |
| a051f02 | 46, one of them a key that [started twice in a fleet](claims.md#what-was-wrong-at-first) |
| bbd309c | 9 |
| 544441a | 0 |
| b2cd0a9 | 0 |

After results began to take turns, 12,000 other seeds ran at bf9b6d9 and 5,000 at ee6b8c7. Only 707882 failed, at the first: a sole mirror that had
been rolled back served a large result to nobody until the worker's next survey. It passes at the second.

Of 263 mutants, 210 were tried between 511e383 and ee6b8c7, and all were caught. Two for claims needed more than 2,000 seeds, and one story for a full
home needed 16 seeds where it had 3.

## Two seeds at 3359566a

- **41011424: [a lying mirror made a worker doubt its disk](bugs/a-lying-mirror-makes-a-worker-doubt-its-disk.md).** The checker was right.
- **41001032: the story was wrong.** A shim died under one of the guest's reagents, so the worker paused that task until its owner had looked at the
  instrument, as it must. The plots about grants were older than that pause, and had no owner to end it. Theirs now ends only a pause that names one of the
  jobs that the plot waits for. Any other pause, and any job that stays open afterwards, still fails the seed.
  `a_guests_reagent_behind_a_killed_shim_waits_only_for_the_owner` shows both the wait and its end.

## Fourteen seeds of 50,000, at 46fe29b6

A model traced these. Eight showed four bugs, none of which was in a release.

| Seeds | Cause | Fix |
|---|---|---|
| 52004706, 52019866, 52036926 | [A tree's folder was kept with holes.](bugs/a-trees-folder-is-kept-with-holes.md) | The holes are filled first. |
| 52007350, 52037564 | A left set of cancels was read after its member had been given an answer that needs no record. The worker waited a week for that request, and held every job with its key. | Such an answer to a keyed request is now noted in the journal. Memory alone would not do, since a left set can follow a restart. A timeout would let a cancelled job start. |
| 52008511, 52017294 | A step named one source that was only left, and one that its worker had forgotten. Both permits took the left one's deadline, so the refusal took a week. | Each permit has only its own sources' deadline, and left sources form groups of their own. |
| 52009836 | A request was saved although a withdrawn twin stood for it, since the two named their old job in different ways. The check before sending then withheld it for good. | The command answers with the twin, as it does for the same way. Seed 61006076 later showed that this must hold while the twin is still open, too. |

In the other six, the story asked for something that the manual does not promise.

| Seeds | The story's mistake | Now |
|---|---|---|
| 52009394, 52045911 | A step named a left request that its client knew to be turned away. The real client refuses that. | It names only open ones. |
| 52018242 | A mirror's disk was damaged, and drains then made it the sole member. Only the reverse order was allowed a new epoch. | Both are. |
| 52011454 | Drains left a sole mirror, which got a new disk. That is a gap, and no administrator ran `fleet status`, as the workers asked. | They do, after such a loss only. |
| 52027022 | The guest was revoked just before a gap, and the calm forgot to let it back in. | It remembers. |
| 52030586 | The audit waited for an answer to a request that was dated a year ahead. Its client had linked it to another machine's job, so nobody had cancelled it. | The audit leaves such a request out. |

After those changes, seed 1006 lost output through the fake disk. It kept one mark of holes for each job, where a real folder has one for each blob, so writing back
an old blob took the mark of the new one. It now keeps one for each blob.

## Three seeds before 0.6.0

A model traced these. They fail at 063ef710.

- **70042687: [a full mirror took a log that it could not write](bugs/a-full-mirror-takes-a-log-that-it-cannot-write.md).**
- **70041005: [a power cut dropped a cached input](bugs/a-power-cut-drops-a-cached-input.md).**
- **70049095: the simulated laptop forgot what a real home keeps.** One administrator's recovery reached its new host, her command was killed, and the
  relay lost her bulletin. The other administrator then recovered to another host, and drew a lower lot. Only the first host knew of the winning census, so
  each census waited for the other's workers, and no key was given out. A real home saves such an entry before it sends it, and spreads it with its next command.
  The laptop saved only when a command ended, and now does as the home does. The wait remains if that home is lost or restored just then, and one more recovery ends it.
  `a_recovery_that_was_cut_short_holds_up_another_only_if_its_home_forgets_it` shows both cases.
