# In a half-done upgrade, `token revoke` revoked nothing

**Found by** a model that tested the operator's tools.

**How it showed.** The only node still ran 0.2.0, and could not read the new rules. The command succeeded.

**Cause.** A node with no peers was never asked.

**Fix.** While the folder is locked, the command waits for the node to take the rule, and otherwise exits with 14.

**Cost.** The command waits a moment for a sole node.

**Tests.** `a_change_of_rules_fails_if_a_sole_node_runs_and_does_not_take_it`.
