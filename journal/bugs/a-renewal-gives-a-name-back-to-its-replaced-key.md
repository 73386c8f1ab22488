# A renewal gave a name back to its replaced key

**Found by** a model that tested access.

**How it showed.** A workstation replaced a stolen key. The fleet's grant lapsed and was renewed, and the thief ran a reagent and
read Ada's new result.

**Cause.** The chosen address was only in the live grant.

**Fix.** The account records it.

**Test.** `testing/regressions/access/a-renewal-gives-a-name-back-to-its-replaced-key.py`, and the story
`a_local_change_of_identity_outlasts_a_gap_in_the_rosters_grant`.

**Cost.** One optional field in the journal's accounts.
