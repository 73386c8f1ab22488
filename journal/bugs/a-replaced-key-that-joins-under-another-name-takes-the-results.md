# Whoever joined on a handed-down laptop got its last user's name

**Found by** a model that tested access.

**How it showed.** A newcomer used their own invitation in a leaver's home. Workers gave them the leaver's name, with her private
results, and shut her next identity out.

**Cause.** An ended person's key could join under any name, and a worker found former names by address alone.

**Fix.** The coordinator refuses a key that a person of another name has had. Under an older coordinator, a worker gives nobody
the name of another person's account. See [the design](../people-and-their-keys.md).

**Test.** `testing/regressions/access/a-replaced-key-that-joins-under-another-name-takes-the-results.py`, and the story
`a_revoked_identity_joins_again_only_under_its_own_name`.

**Cost.** Correcting a misspelt name takes a new home.
