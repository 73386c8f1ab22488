# A refused `--leave` withholds the all-clear

**Found by** a model that tested results.

**How it showed.** One mirror kept an announcement that the other two had refused for room, and counted it as short for 7 days.

**Cause.** Members judged a copy of a left item as they would a user's new one.

**Fix.** They copy it whatever the policy and the quotas say, as a fill does. One that they would have refused reserves no room.

**Test.** `testing/regressions/results/a-refused-leave-withholds-the-all-clear.py`.
