# On NFS, a waiting command hid another machine's jobs

**Found by** a model that tested labs' own set-ups.

**How it showed.** While `wait` ran on one machine, no command there saw the other machine's new jobs, and a reagent ran
twice.

**Cause.** Other writers' segments were opened for writing, and one stayed open between turns. Linux's NFS client then
keeps its cached pages.

**Fix.** They are opened for reading, and closed at the end of each turn.

**Cost.** One more open for each turn that searches the history.

**Tests.** `testing/regressions/field/on-an-nfs-home-a-waiting-command-hides-another-machines-jobs.py`, which imitates
that cache. The fix was not tried on a real server.
