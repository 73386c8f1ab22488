# A lying relay could outlast a revocation, or have an invitation used twice

**Found by** a review of [the roster's log](../roster-log.md) before its release, and by [its model](../coordinator-model.md#the-rosters-log).
The scripts are in `testing/regressions/fleet`, and each failed on the real programs. The other tests are in `crates/mirror/tests/fleet`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `fleet revoke` exited with 0, every worker confirmed, and the person ran a reagent. `fleet admin --remove` left an administrator in office. | The relay kept the command's read old, so it ended only an earlier identity or key. A revocation has its place anywhere. | Its author looks at the log that has it, and makes it again if the party is still there. | `revocation-misses-a-hidden-new-key.py` |
| A repeated `fleet remove` or `fleet admin --remove` named a time while the coordinator was off. | An edit that changed nothing counted as ordered. | One that takes access away is signed even so, and must follow the last edit. | The same |
| A revoked person ran 73 hours later. | A recovered coordinator confirmed its roster before it had the revocation's orphan. Only keys waited for the census. | Its word renews nothing until each administrator has answered. | `recovery-hides-a-revocation-for-good.py` |
| `fleet revoke` named a time that a replaced host would not keep. | It asked only whether the edit was ordered. | It names none during a census. | The same |
| A revoked person ran 73 hours later, on a worker that was off during the upgrade. | Its 72 hours began at its first start. | They begin at the end of its last run. | `upgrade-lets-the-relay-show-an-old-roster.py` |
| The second user of an invitation got in after a recovery, or the upgrade. | Only workers' tickets were barred. | Invitations are too. | The same, and `invitation-is-used-again-after-a-recovery.py` |
| A revoked administrator got an expired invitation taken. | Any worker or past administrator could sign an orphan, which is not checked for expiry. | Only a host or an administrator in office can. | `expired-invitation-passes-for-an-orphan.py` |
| A census ended without a ticket that its own author had made. | It never waited for its author. | It does if she has orphans or left edits. | `a_recovery_waits_for_its_own_author…` |
| A host sent the next one a move that it had yet to commit, so a crash could leave two. | Its calls do not wait for its commit. | Its own entries leave only in answers. | `a_host_shows_a_move_only…` |
