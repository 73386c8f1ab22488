# `fleet invite --replace --for` revived expired grants

**Found by** a model that tested fleets.

**How it showed.** A short grant for a reagent had ended. A new invitation gave it back for 30 days.

**Cause.** Each of the person's grants got the new end.

**Fix.** Only their longest grants are extended, and any other is at most shortened. So `--for` still renews somebody
whose access has run out altogether.

**Cost.** None.

**Tests.** `a_new_end_for_a_new_laptop_revives_no_grant_that_has_ended`, and
`testing/regressions/fleet/replace-for-revives-expired-grant.py`.
