# A job that never began stayed `started: yes`

- **Found by.** A model that reviewed or tested the runner.
- **How it showed.** A reagent waited for a turn to start, a pause took its start back, and its user's home said `running` from then on.
- **Cause.** The worker called a job running once it had handed it to the runner, from where a start can still be recalled. So it did for jobs that were started ahead of a slot, and for adopted ones.
- **Fix.** It says so only once a shim has seen the job's program begin.
- **Tests,** in `testing/regressions/runner/`: `job-that-waits-for-a-turn-is-called-started-for-good.py`.
