# A rebuilt node dropped peers whose URLs were once forgotten

**Found by** a model that tested the core, and one that tested the operator's tools.

**How it showed.** A node with an empty disk and the backup of `rules/policy` started before its peers. It voted alone,
and told workers that the others were forgotten. A fleet's key ran twice, and a queue was interrupted.

**Cause.** A rule that forgets a URL lasts after a new node has taken it. A node with no membership cannot tell the new
one from the old, and dropped both.

**Fix.** Such a node notes when it began. Until another node has told it of the cluster, it relies only on rules that
were made since. A rule that supersedes the old one would not do, since the backup may be older than that.

**Cost.** If no other node is left, the host runs `relay forget` again. The file `roster` has a new optional field.

**Tests.** `a_blank_node_takes_no_old_rule…` in `crates/relay/tests`;
`testing/regressions/core/rebuilt-node-drops-peers-whose-urls-were-once-forgotten.py` and
`operator/node-with-a-restored-policy-votes-alone.py`.
