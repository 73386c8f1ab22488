# Finished lookalike keys could not be collected on another machine

**Found by** a model that reviewed the fixes to the client.

**How it showed.** A sheet had run `007` on one worker and `7` on another. Its repeat on a laptop was stopped with
`other_worker`.

**Cause.** The guard against a second worker did not ask whether the row had run already.

**Fix.** If the stopped row's own worker says that its key is spent, every such row is let through, since it can start
nothing.

**Test.** `testing/regressions/client/finished-lookalike-keys-cannot-be-collected-elsewhere.py`.
