# A stop during a run leaves no spare copy

**Found by** a model that reviewed [the fix for a stop just after a run](a-stop-just-after-a-run-leaves-no-spare-copy.md).

**How it showed.** A reagent was running when `stop --wait` came. Its result stayed on two mirrors, so one flipped bit and one new disk
took it off them.

**Cause.** A stop asks for spare copies as its recount begins. That began before the last outcome was committed, and only the commit
names a result as uncollected.

**Fix.** The recount waits for that commit.

**Test.** `testing/regressions/results/a-stop-during-a-run-leaves-no-spare-copy.py`.

**Cost.** Such a stop takes one commit longer.
