# `worker revoke` promised to outlast a restart when nothing was saved

**Found by** a model that tested the operator's tools.

**How it showed.** A worker lacked its mirrors, and either had a full disk or was still the process of 0.3.0. The command
failed, but said that the worker would obey "even after a restart". After one, the revoked user's reagent ran.

**Cause.** The caller printed that text without looking.

**Fix.** It looks for its command among those that the worker has saved, and otherwise says that a restart may undo it.
Such a revocation is still lost at a restart, unless it is repeated as the command asks.

**Test.** `testing/regressions/core/unsaved-revocation-is-called-lasting.py`, for the full disk.
