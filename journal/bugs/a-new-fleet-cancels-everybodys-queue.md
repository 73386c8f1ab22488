# Enrolling in a new fleet cancelled everybody's queue

- **Found by.** A model that tested a facility's use over weeks.
- **How it showed.** `worker init --fleet` exited with 0, and each queued job of the first fleet's people ended `cancelled`.
- **Cause.** A move ends that fleet's grants at once, and nothing looked at the queue first.
- **Fix.** The command counts those jobs, and refuses without `--leave-fleet`.
- **Tests.** `facility/a-new-fleet-cancels-everybodys-queue.py`.
- **Cost.** One flag.
