# An old manifest hid a pending job from a synchronised home

**Found by** the simulator's story of synchronised homes, once a change elsewhere had shifted its random numbers.

**How it showed.** A job without a key was listed as pending, but a repeat of it was not stopped.

**Cause.** A process remembers which segments it has merged, and reads its parked jobs from its manifest only when it needs
them. Another machine lost power, and the tool then spread that machine's older copy of the manifest. The process joined
the old rows to its newer list of segments, so a job in between was in neither.

**Fix.** A process that has not yet read the rows goes by what the manifest on disk covers.

**Test.** `machines_that_synchronise_a_home_forget_nothing`, which failed at its fourth seed. It has since passed 600.
