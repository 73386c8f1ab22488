# A keyless repeat with a default written out ran again

**Found by** a model that tested the clients.

**How it showed.** `submit w spend tag=S1` did not stop `run w spend tag=S1 bytes=0`, although keys and sheets take those for one piece of work.

**Cause.** An unseen job was filed only under its request's literal values.

**Fix.** One that writes a default out is also filed without it, and a repeat looks under both. Filing it only by its meaning
would lose the literal repeat when the lab changes a default. Looking up every spelling doubles the lookups with each default.
Values are still compared as text, so `1` and `1.0` are different commands.

**Cost.** Up to two more lookups for a keyless job whose task has defaults, and one more kind of record in the outbox.

**Test.** `testing/regressions/client/a-keyless-repeat-with-a-default-written-out-runs-again.py`.
