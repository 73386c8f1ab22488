# A fleet's key runs twice if the relay loses or hides its claim

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** A key ran on one worker. Then both nodes that had its claim lost their disks, or the only node
answered from an older copy of its store. A second worker ran the key, although the first was on and its disk was
intact.

**Cause.** Only the mirrors tell one worker of another's keys. A worker checked that they still had its upload by
looking for one marker, which the surviving store had.

**Fixed for an honest relay.** The first worker claims its keys again when it connects. And a worker that finds most of its
mirrors lost or restored [pauses its reagents](a-cut-off-original-runs-its-copys-job-again.md), until its owner has had the
others started. A worker whose members are not the relay's nodes pauses if its own mark is gone, or most of the disks that it
last saw filled.

**Fixed for a worker that joins after every disk was lost**, which knows of no loss. Its first upload ends only once every other
worker of the roster has a mark. `worker init` leaves one for a worker that has yet to run, so that it holds up nobody. The cost:
a new worker's reagents wait while an older one that has never uploaded is off.

**Fixed if one old disk has the marks, but missed the claim** (`new-worker-runs-a-key-that-the-last-old-disk-missed.py`). Marks now
belong to a [generation](../generations.md), and the loss of most disks begins another. A worker that comes from another fleet waits too.

**Fixed if the first worker's joining was lost too** (`new-worker-runs-the-key-of-one-whose-joining-was-lost.py`), as a model that
reviewed this fix found. The roster that an administrator puts back shows its ticket as unused. A ticket now names its generation,
and is waited for in any other. Tickets of earlier releases name none, and hold up nobody.

**Open for a relay that lies, and no fix is possible** while workers may be off: see
[the argument](../snapshots.md#a-relay-that-lies-about-a-claim). A tester proposed asking the fleet's other workers. But the
relay carries that question too, and would drop it. B then sees a silent A both when A is off and when A has run the key.
To wait in both would stop every reagent whenever one instrument is off.

**Tests,** in `testing/regressions/fleet/`: `new-worker-runs-a-key-whose-claim-was-lost.py`, `key-runs-twice-after-most-nodes-are-lost.py`,
 the two `key-runs-twice-on-own-mirrors-…`,
`key-runs-twice-after-its-claim-is-lost-while-its-worker-is-off.py` and `rolled-back-sole-node-lets-a-key-run-twice.py`.
`relay-that-hides-a-claim-lets-a-key-run-twice.py` is expected to fail. Its host now forges the memo too, since the node
would otherwise own up, and the first worker is off, since it would otherwise race to claim the key again.
