# `relay forget` on an empty node never takes effect

**Found by** a model that checked a record of clients' requests. Release 0.4.0 has it.

**How it shows.** Two nodes of three lose their disks while the third is down. One is started empty, and the other is forgotten there. The command
says that the change will spread. It never applies, and the fleet starts no job until the command is repeated.

**Cause.** The rule takes the mirror's address from the node's own membership, which has none yet. It then matches on no node that knows the address.

**Fix.** The empty node fills in the address once a peer names it. It first gives that URL a few seconds to answer, since a new node may have taken it.

**Tests.** `testing/regressions/operator/forget-on-an-empty-node-is-lost.py`, and `a_forget_on_a_blank_node_gets_its_address_unless_a_node_answers_there`.
