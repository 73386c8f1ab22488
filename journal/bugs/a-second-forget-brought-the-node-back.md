# A second `relay forget` brought the node back

**Found by** a model that tested the operator's tools.

**How it showed.** A node that had been away listed the dead one again, and new workers waited for it.

**Cause.** The second command no longer found the node's mirror, and replaced the rule with one that matched none.

**Fix.** A repeat keeps the rule's mirror. An unknown URL is still taken, since a rebuilt relay must be able to forget
nodes that only its workers remember.

**Cost.** None.

**Tests.** `a_second_forget_keeps_the_first` in `crates/relay/tests`;
`testing/regressions/operator/forget-twice-brings-the-node-back.py`.
