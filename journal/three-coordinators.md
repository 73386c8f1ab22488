# Three hosts share a coordinator

**Problem.** While the one machine that hosts [a fleet's coordinator](coordinator.md) is off, no reagent starts, no change is ordered and no pool gives out a job. Another
machine cannot simply take over, since the relay could fake the silence, and then let both commit on its own mirrors. [The specification](../docs/spec/hosts.md) has the result.

## Options

Only the last was built, so the others have no figures.

| Option | Why, or why not |
|---|---|
| Raft among three coordinators | It is a second consensus, and pools would need a third way to move. |
| Workers ask two of three independent coordinators | That can decide a key, but gives the roster and a pool's queue no order. |
| Copies of the host's own worker | The standbys would have that instrument's key and jobs. |
| **A pool with no members, whose journal is on the three hosts' mirrors** | Elections, fencing, handovers and the coordinator's move exist. Pools fail over by the same code. |

A standby is an election that never bids. It already copies any better log, so a takeover does not begin by fetching a journal at 224 KiB a round trip.

## What the model showed

`testing/model/src/fleet/standbys.rs` has two copies, three mirrors and a clone of one. Until now a second copy of a worker was the one fault that a journal had to bear.
Here it is routine, and the one fault comes on top of it.

| Simpler rule | How a key starts twice |
|---|---|
| Any two mirrors are a quorum | One goes back to a snapshot, and then confirms the copy that it had voted out. |
| A rebooted mirror counts once a leader has heard the other two, as for a worker | A machine is frozen and cloned. The clone is heard and counts. The original wakes with no reason for doubt, and elects a standby. |
| One entry replaces a pin by the next | The clone and one mirror go by the new entry, and the original and the third by the old. This is why Raft changes one member at a time. |
| A pin does not wait for the unpinning's commit | The same. |
| A standby leads any log | The relay shows it the log from before the move, and elects it. |
| A standby gets the key before the move is committed | The first copy loses power before its own sync, and goes on with the relay's mirrors. |

The last two ruled out the first plan, which was to seal the key to all three hosts in the roster.

| Search, with logs of up to five entries | States |
|---|---|
| A restore and one takeover | 91,932 |
| A clone and one takeover | 801,074 |
| The move from a lying relay, two takeovers and a reboot | 709,462 |
| A restore, with two takeovers or with one and a further reboot | 1,040,367 and 4,512,405 |
| A clone and two takeovers | 7,386,178 |

CI has the first three. A clone with a further reboot did not finish in the time that it was given.

**What cannot hold.** One machine is gone, and another reboots. The two that are left look exactly as they would if the second had been restored, after it had confirmed a key
to the first. So they wait for the third, or for a person's word. After a power cut of the whole lab, that means all three must come back.

The model leaves out changes of hosts, which are [the journal's handovers](handover-model.md), and `vouch`, clocks and liveness.

## Pins and a worker's later rules

A worker's journal gained rules on old disks and left cancels after pins were designed. Joined as they stood, they stopped every takeover: a standby copies its log from
the mirrors, so its disk always counts as one that went back.

| A worker's rule | With pins | Evidence |
|---|---|---|
| A disk that went back needs every member's vote, and begins a census | Dropped, since both wait for the host that has died. Only a memo that is ahead of the log still asks for all three. | A copy that is restored with its mirror repeats no key, in 25,214 states. |
| A start notes the members that are unheard since a reboot | Dropped, since a rebooted member does not count at all. | The searches above |
| Any two members show that no cancel is left, and a job with a key waits for the third after a reboot | That doubt was forgotten at the next takeover. Reads now need the pins, and a new pin waits for a read. | [A job ran after its cancel](bugs/a-restored-host-hides-a-left-cancel.md) without either half, in the model and in a story. |
| A gap may be only another copy's | It always counts as the copy's own, so a coordinator also asks the administrators. | Reading |

The first search of cancels let a user leave one on any two mirrors at any time, and was stopped at 4 GB. It now takes only the pair and the time that can lose a copy. CI's has
logs of four entries. Cancels were not searched with a clone, except to show the limit below.

Two faults remain, and a test shows each. A host that is restored with its memory keeps its boot. A census at each takeover would find that, but would wait for the dead host's own
worker. And a user can leave a cancel on a machine whose clone is the pinned one, since users do not know the pins.

## What was wrong at first

| Mistake | Found by | Fix |
|---|---|---|
| Only a worker's call about the roster forced a commit, so a replaced coordinator could tell an administrator that an old roster was current. | Reading | Every call does. |
| A replaced pool told a retiring member that it waited for nothing. | Reading | It commits first. |
| A journal moved to two hosts while the third's keys were being looked up. | A script's log | It moves only to all three. |
| A worker's rule for reboots still applied beside the pins. It could make two pinned mirrors wait for the third, or pause a pool. | Reading a simulated stall | Pins replace it. |
| Two stories passed without their rules. In one, no request reached the standby that the relay had elected. The other looked for a stranger's key after it had been deleted. | Their mutants | Both now fail without them. |

## Measured

On loopback with three nodes, at a load of about 50 on 32 cores, each host was killed in turn. A reagent, a pool's job and an edit of the roster were all done 3.5, 5.2 and 4.0 s later.
Nearly all of that is the standby's patience: from its decision to serving took about 0.1 s. That is one run, with a journal of a few jobs.

One seed in 40 runs the real state machines through kills, power cuts, freezes and partitions, with a lying relay or with one lost, restored or cloned disk. It demands that the lab
goes on within 15 s of the running host's death. It has one relay node and no large results, which only the scripts in `testing/regressions/hosts` cover.
A takeover with ten million keys, and a pool's rate on three workstations' mirrors, have not been measured.
