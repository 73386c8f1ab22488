# A restored coordinator forgets a new worker

- **Found by.** Restoring a lab's one server, with its relay and its coordinator's host, from a backup.
- **How it showed.** A worker that was enrolled after the backup ran a key, and went off. The coordinator noticed the gap, asked the workers
  that it knew, and gave the key out again. It ran twice.
- **Cause.** A gap began a census in the coordinator's book, but not in the roster's log, which is what makes a census wait for the
  administrators. A host that had lost its own appointment also dropped the news of the gap before it learned of that again.
- **Fix.** A host whose own disk may be old signs a gap into the log. That counts as a census, and outranks the branch that was lost, whose
  entries come back as orphans. A worker keeps the news until a coordinator has confirmed its roster.
- **Not built.** Waiting for the host's owner would not help, since the owner cannot know what is missing. A waiver for each administrator
  in the book would not stop the 72 hours from being renewed. It would also leave two branches of one rank, and a forgotten worker with
  the longer one would stay a stranger.
- **Tests.** `fleet/restored-coordinator-forgets-a-new-worker.py`, and the mutants `a-gap-awaits-no-administrator` and `an-old-roster-drops-a-gap`.
