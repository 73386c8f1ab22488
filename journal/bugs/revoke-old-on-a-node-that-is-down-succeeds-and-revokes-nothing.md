# `token revoke --old` succeeded on a node that was down, and revoked nothing

**Found by** a model that tested the operator's tools.

**How it showed.** Every node went on admitting the leaked token.

**Cause.** The folder's rules were old, so the command changed nothing, and the report from before the crash still fitted them.

**Fix.** The command voids the node's report, and waits for a new one.

**Test.** `testing/regressions/operator/revoke-old-on-a-node-that-is-down-succeeds-and-revokes-nothing.py`.
