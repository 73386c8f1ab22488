# `relay forget` on an empty node never takes effect (open)

**Found by** a model that checked a record of clients' requests, after the last fixes.

**How it shows.** Two nodes of three lose their disks while the third is down. One is started empty, and the other is forgotten there. The command
says that the change will spread. It never applies, and the fleet starts no job until the command is repeated.

**Cause.** The rule takes the mirror's address from the node's own membership, which has none yet. It then matches on no node that knows the address.

**Open, and not reached.** A plain refusal would also stop a host from forgetting a peer that has never answered.

**Test.** `testing/regressions/operator/forget-on-an-empty-node-is-lost.py`, which is expected to fail.
