# A recovery of the coordinator undid `rotate-key`

**Found by** a model that tested access.

**How it showed.** The fleet's only worker was lost after a rotation. After the recovery the old key ran a reagent, and the new
one nothing.

**Cause.** A change of key was only in the coordinator's log.

**Fix.** `rotate-key` stores its succession on the mirrors once it is ordered, and an administrator whose coordinator is silent
reads those. The bar on an invitation no longer outlasts its use. See [what stays open](a-recovery-trusts-the-relay.md).

**Test.** `testing/regressions/access/a-recovery-undoes-rotate-key-with-an-honest-relay.py`.

**Cost.** One register for each change of key. If the mirrors do not take it, `rotate-key` warns and finishes, since it cannot be
undone.
