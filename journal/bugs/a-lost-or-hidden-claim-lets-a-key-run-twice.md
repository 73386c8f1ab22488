# A fleet's key runs twice if the relay loses or hides its claim

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** A key ran on one worker. Then both nodes that had its claim lost their disks, or the only node
answered from an older copy of its store. A second worker ran the key, although the first was on and its disk was
intact.

**Cause.** Only the mirrors tell one worker of another's keys. A worker checked that they still had its upload by
looking for one marker, which the surviving store had.

**Fixed in part.** The first worker now claims its keys again when it connects, so
`fleet/key-runs-twice-after-most-nodes-are-lost.py` holds. While it is off, the key still runs on another.

**Open. A lead.** After such a loss, others could wait for every worker of the roster, which would stop all reagents
while one is off. Against a host that lies, only asking the other workers helps, and they are often off.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `fleet/key-runs-twice-after-its-claim-is-lost-while-its-worker-is-off.py`
- `fleet/relay-that-hides-a-claim-lets-a-key-run-twice.py`
