# A new fleet ran the old fleet's reagents again

- **Found by.** A model that tested a facility's use over weeks.
- **How it showed.** A lab lost its only administrator, and enrolled its workers in a new fleet, as the guide said. A key of a worker that
  was off or retired ran again.
- **Cause.** Claims belong to one fleet, and `worker init --fleet` moved a worker out of it without a word.
- **Fix.** The worker first asks its present coordinator, with a new call, whether that has any claim. Unless it has none, the command
  refuses before it uses the ticket. `--leave-fleet` is the owner's waiver.
- **Tests.** `facility/a-new-fleet-runs-the-old-fleets-reagents-again.py`.
- **Cost.** A stopped worker cannot ask, so it needs the flag or a start. A worker that has already left by a reload is not asked.
