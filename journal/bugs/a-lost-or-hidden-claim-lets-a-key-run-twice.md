# A fleet's key runs twice if the relay loses or hides its claim

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** A key ran on one worker. Then both nodes that had its claim lost their disks, or the only node
answered from an older copy of its store. A second worker ran the key, although the first was on and its disk was
intact.

**Cause.** Only the mirrors tell one worker of another's keys. A worker checked that they still had its upload by
looking for one marker, which the surviving store had.

**What failed.** Four fixes covered an honest relay: claiming again at each connection, a pause after a loss, a mark for each
upload, and [generations](../generations.md). None could cover [a relay that lies](../snapshots.md#a-relay-that-lies-about-a-claim),
and together they made every power cut wait for each absent worker.

**Fix.** [A coordinator](../coordinator.md) on one of the lab's machines gives out the keys, and all four are gone.

**Tests.** The simulator's `a_key_outlasts_a_relay_that_hides_its_run`, and its storms under a lying relay. In
`testing/regressions/fleet/`: `relay-that-hides-a-claim-lets-a-key-run-twice.py`, and those named `key-runs-twice-…`,
`new-worker-runs-…` and `rolled-back-…`. Their coordinator stays on, and each must see the conflict, so that no stall passes.
