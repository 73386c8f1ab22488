# A start undid a restored worker's enrolment

- **Found by.** A model that tested fleets.
- **How it showed.** `worker init --fleet` succeeded on a restored folder. The start dropped the `fleet` line, and the worker ran a key that
  the fleet had spent.
- **Cause.** Of the edits to an old file, only those of the connection were kept.
- **Fix.** A ticket under which the journal has never been is kept too. A former ticket is not.
- **Tests.** `fleet/a-start-undoes-a-restored-workers-enrolment.py`, and the mutant `a-restore-drops-a-new-ticket`.
- **Cost.** None.
