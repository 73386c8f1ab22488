# A review of work with one node down

A model that wrote none of it read the changes behind [work with one node down](one-node-down.md), [marks](marks.md) and [limits 10 to 15](the-limits.md#six-more-which-were-bugs).
It then tried them on the real programs, on loopback. Unless a line says otherwise, each trial ran once or twice.

## What it found

None of these was in a release, except the last.

| The fault | How it showed | What came of it |
|---|---|---|
| A new worker overlooked the only node that knew its earlier run. | One node was down during that run, and another came back with an old or empty disk. That one has its vote on registers at once, but a journal of which it has no entry reaches it only later. The third then went down, and a backup from before the worker's first start ran a key again. It did so up to 12 s after the vote, and not after 20 s. | The rule [was taken out](one-node-down.md#a-new-worker). |
| Two forgotten nodes still had a third's word that it was no journal's only member. | A new worker had since run on that third alone. The two returned without it, and the same kind of backup ran a key again. | The same. |
| A coordinator's `origin` lay beside its journal's folder. | Only `journal/` was restored, under a mirror that hid the rest, and a key ran on a second worker. | The file now lies in that folder. |
| A client forgot that it had seen a stretched deadline. | A reagent with `--ttl 10m` was saved an hour ahead, and rightly held once the next boot had the true time. The hold ended when the clock caught up, and it started after 58 minutes. | The client saves that its own clock has gone back. It still saves no verdict that rests on the worker's time. A script tests this, and no story does. |
| Any pause of the whole worker replaced the one for an unsaved revocation. | After `worker pause` and `worker resume`, the revoked user's reagent ran. | The new pause inherits that cause. |
| A tight upload frees files that it could keep. | See the twelfth limit below. | It is an open bug. |

## What held

| Tried | Result |
|---|---|
| All six orders of stopping three nodes, each with reboots and two orders of starting. | No mark was left, and a reagent ran at once. |
| One node killed, and the other two stopped and started, in six orders. Also rolling restarts and reboots of those two. | A reagent ran at once. |
| A node's marked disk was snapshotted, confirmed a key, and went back together with the worker's. | The key waited for the third node, and ran once. |
| A marked disk was replaced by a copy. | Reagents waited for the third node. |
| The holder died while the marked node was stopped. | Work stopped, as documented. `forget`, `vouch` and a new disk each ended that. |
| Nodes of 0.5.0 were upgraded in turn while one was down, and that one returned as 0.5.0. | Reagents ran after each step. A stop beside an old node takes a second longer. |
| A worker ran on one node, the relay grew to three, and the first died 1, 4 or 25 s later. The worker had been on or off, and was restored from before its first start. | The key ran once. |
| A revocation or a deletion missed one node, and the two that returned from an outage included that one. The other was sound, or had gone back. | Nothing was served. |
| A coordinator was stopped, lost power, or had its folder renamed. Another worker's folder was copied. | Reagents did not wait for a worker that was off. |
| A sheet was saved offline 12 true hours after a reboot, and two or three nodes returned. Also sheets for a far worker of 0.5.0. | The rows ran. |

While a node waits for the holder of its mark, only its log says so. `relay status` calls it `in service`, `/readyz/quorum` answers 200, and a pending job names no reason.
The first two were [fixed later](bugs/a-node-that-waits-for-its-marks-holder-says-that-it-is-ready.md).
The changes to trees' holes and to a backup's blob were only read.

## The limits

| Limit | Verdict |
|---|---|
| 10. An exact clone | It stands. This was only reasoned about. |
| 11. A coordinator's snapshot | It stands. The claim that restored files are noticed was too wide, until the fix above. |
| 12. A tight upload | **Refuted.** The same fault on three nodes loses the file when the result goes as a blob, and nothing when it goes as a tree, on the same disk. The worker chooses the blob there. A loss after the outcome is the third limit, and no reason for a loss before it. Beside one mirror, or for a client of 0.5.0, no such path is built yet. |
| 13. A crash after a job's end | It stands. This was only reasoned about. |
| 14. A clock that is put right unseen | It stands as stated, but the code also forgot a correction that it had seen. |
| 15. Reads after an unconfirmed revocation | It stands, since the mirrors serve that user in any case. The claim that nothing starts was untrue, until the fix above. |

## The tests that changed

| Test | Verdict |
|---|---|
| Three scripts cut a node's power where they had stopped it. | As strict. They are about a node without a mark. Nine others that stop and reboot a node were run, and none leaves a mark, so they still test a doubt. |
| The stories of forgotten nodes now have a third that never confirmed the deposits. | Narrower, as the new rule demands. Only `testing/model/tests/outages.rs` has forgotten nodes whose deposits all three held. They also search only for the jobs in question. |
| `keyless_work_goes_on_after_reboots_while_a_node_is_down` asks for a reagent's wait and its end, in place of a pause. | Stricter. |
| `a_delete_succeeds_on_mirrors_that_filled_under_a_promised_result` needs its set-up in five seeds of eight, in place of five of five. | As strict. The deletion must succeed in all eight. |
| `urgent_jobs_pass_other_peoples_only_with_the_right` uses a task that spawns at once. | Its bounds are the same, but its workload was changed, and it no longer covers slow spawns. Its subject has nothing to do with outages. |
| A backup of a coordinator now begins a census in `key-runs-twice-after-the-coordinator-changes`. | As strict about keys, and it demands the new wait. |
| A trusted folder keeps its holes, and the test of a tree's holes has moved. | As strict. Two tests replace the first, and cover both kinds of folder. |
| Two stories of left jobs keep their client in one boot, and the simulated user cancels a misdated request. | Somewhat weaker. After any fault of any clock, a sound request that is held by mistake no longer fails a seed. |
| The excuses in the random stories, from "Ask of six stories only what the manual promises". | None touches the check of second runs. The widest allows a new epoch after any drain while any node is damaged, even if three members remain. |
| `inputs-pass-the-host-by` stops its member, and empties all three nodes, before it expects an input to be gone. | As strict. Its assertions are the same, and the old set-up could leave a copy. It now also restarts every node and the member. |
| `commits_are_spaced_further_only_while_they_stay_late` expects a short gap after one hang. | As strict. That is the intended change, and the test adds an exact value for a second late commit. |
