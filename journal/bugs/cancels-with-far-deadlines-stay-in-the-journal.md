# Each cancel with a far deadline keeps about 48 bytes in the journal until then, with no bound

**Open.** Found by a model that tested the real programs. `testing/regressions/known/cancels-with-far-deadlines-stay-in-the-journal.py` shows it.

**What a user does.** A user's own client sends 5,000 cancels, each with a deadline 100 years ahead. The worker's clock then passes 18 days.

**What they see.** The journal still has 254 to 258 kB, against 13 to 17 kB. It is not plain use:
the script needs the wire client, since `sealrun` limits `--ttl` to 7 days.

**How often.** 3 of 3. With deadlines of an hour (the control), 2 of 2 hold.

**The cause.** By journal/bugs/a-user-grows-the-journal-for-good.md, compaction keeps a dropped cancel's ID and deadline, so that its request can never run.

**A lead for the fix.** A quota of such IDs for each user, with "not now" beyond it.
It was not built. A request whose cancel was put off can still run once its deadline is near, unless its user cancels again.
