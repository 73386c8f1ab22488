# `rotate-key` left a local grant with the old key

**Found by** a model that tested fleets.

**How it showed.** A member had a local grant under another name. After `rotate-key` only his old key could run and read
there.

**Cause.** His account was tied to its first name for good.

**Fix.** The account takes the name under which the person has a grant.

**Cost.** None.

**Tests.** `a_change_of_key_moves_a_local_grant_of_another_name`, and
`testing/regressions/fleet/rotate-key-misses-a-local-grant.py`.
