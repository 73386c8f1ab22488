# A node that missed a grant turns its user away

**Found by** a model that tested absent workers.

**How it showed.** After the all-clear, and with another node down, a user with access was told that she had none, and could leave no
cancel.

**Cause.** The census let one member lag behind the policy, by which it judges left items. The client believed its refusal.

**Fix.** A member that lacks the policy makes the journal short, so the mirrors bring it level. The client ignores a refusal by a policy
that it knows to be out of date.

**Test.** `testing/regressions/absence/a-node-that-missed-a-grant-turns-its-user-away.py`.
