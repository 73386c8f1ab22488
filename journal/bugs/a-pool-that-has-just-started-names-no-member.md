# A pool that has just started names no member

**Problem.** A model that checked the promises under load found 33 signed outcomes whose `ran_on` was empty. A pool learnt its members' names
only when it had read the roster again, which can take 10 s after a start. An outcome that came sooner was signed without one, for good.

**Fix.** A child that is resumed takes its member's name from the roster in the pool's journal, by which it was placed.

**Not chosen.** Holding the members' news until the roster is read would also delay cancels and stops, for the sake of a name.

**Test.** `testing/regressions/hosts/a-pool-that-has-just-started-names-no-member.py` failed two runs of two before the fix.
