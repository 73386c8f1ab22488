# A recovery misses a worker that the relay hides

**Open.** One administrator enrols a worker, which spends a key. The relay hides that enrolment from the other, who recovers
the coordinator and gives up its old host. Only that host could have told the census of the hidden worker, so the key runs
again, although it was not spent on a worker that was given up.

The first administrator's home knows of the worker. A census could wait for each administrator's list of tickets, as it does
for each worker's, at the cost of one more wait or waiver for each administrator in every recovery.

The script is `testing/regressions/fleet/recovery-misses-another-administrators-worker.py`.
