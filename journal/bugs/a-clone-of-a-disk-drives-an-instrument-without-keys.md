# A clone of a whole disk drove an instrument whose task has no keys

**Found by** a model that read what [an earlier fix](a-clone-drove-its-cut-off-originals-instrument.md) had left.

**How it showed.** A machine was cloned while a task with `slots = 1` ran, and the original was cut off. The clone took that for a power cut, and started the next job.

**Cause.** The test for a copy read only the disk.

**Fix.** Each start also notes the permanent addresses of the machine's network cards, which a hypervisor draws anew for a clone. A machine that has cards,
and none that it had then, is another one. Virtual links and addresses that software chose do not count, since they change at a reboot.

**Not chosen.** The firmware's UUID, which only root can read. Pausing after every lost run, which would stop such a task after each power cut.

**Cost.** If every card is replaced after a power cut in such a run, its task is paused. A worker whose cards have all changed also counts as a copy after a gap.

**Test.** `testing/regressions/core/a-clone-of-a-disk-drives-an-instrument-without-keys.py`, which shows each process made-up cards. No hypervisor was tried.
