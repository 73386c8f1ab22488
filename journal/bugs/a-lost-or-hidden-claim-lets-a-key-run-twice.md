# A fleet's key runs twice if the relay loses or hides its claim

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** A key ran on one worker. Then both nodes that had its claim lost their disks, or the only node
answered from an older copy of its store. A second worker ran the key, although the first was on and its disk was
intact.

**Cause.** Only the mirrors tell one worker of another's keys. A worker checks that they still have its upload by
looking for one marker, which the surviving store had.

**Open. A lead.** A worker could upload its ledger again whenever a mirror's address changes or its claims go back, and
others could wait for that. Against a host that lies, only asking the other workers helps, and they are often off.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `fleet/key-runs-twice-after-most-nodes-are-lost.py`
- `fleet/relay-that-hides-a-claim-lets-a-key-run-twice.py`
