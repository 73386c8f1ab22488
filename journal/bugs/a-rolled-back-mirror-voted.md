# A mirror that went back to a snapshot voted

**Found by** the models that wrote the manual, which listed it as an exception. A model that tested the release showed it
on real volumes, and one that tested operators' tools showed it with a node that ran for a while on an empty folder.

**How it showed.** With one node rolled back and another down, a fleet's key ran on a second worker. With the worker
rolled back too, or cloned, a job ran twice.

**Cause.** A mirror judged its store by a file in that store, and a running worker counted even one that said it was restored.

**Fix.** [A memo in memory](../snapshots.md) shows whether the store is current. A mirror that cannot match it has no vote
on registers until it has read every node, and a start needs every member. A running worker hears every member again
before it counts a restored one. A start recounts a bare majority, and a claim drops its answers at each retry.

**Cost.** If a node reboots while another is down, fleets and starting workers wait until that one is back or forgotten.
So does a worker that was off during a reboot, if any member is down at its start. An upgrade needs every node up. Replies
and manifests have new fields.

**Tests.** `story::scripted::snapshots` and `a_key_outlasts_a_snapshot_of_one_node` in the simulator, `restored_mirror` in the model, and in
`testing/regressions`: `fleet/rolled-back-node-lets-a-key-run-twice.py`,
`core/snapshots-of-a-worker-and-a-node-run-a-job-twice.py` and `operator/node-that-gets-its-own-disk-back-votes-on-it.py`.
