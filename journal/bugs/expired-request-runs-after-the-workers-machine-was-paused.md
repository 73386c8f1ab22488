# An expired request ran after the worker's machine was paused

- **Found by.** A model that tested the core.
- **How it showed.** The machine's clocks had stood still for 45 s, and it ran a reagent 20 s past its deadline.
- **Cause.** Only a start caught up with the mirrors' clocks. A running worker took their gain for wrong leads.
- **Fix.** Every reply of a mirror has its time. A worker that lags by over 10 s accepts nothing that they call expired, and catches up
  after 30 s. A job that it accepted before it heard them is held, and is cancelled or started once the clocks agree. See [the
  design](../worker-time.md).
- **Tests.** `core/expired-request-runs-after-the-workers-machine-was-paused.py`, and the mutant `a-running-clock-never-lags`.
- **Cost.** Such a job's key stays spent on that worker. Two mirrors whose clocks are ahead for 30 s now move a running worker's time, as
  they did a starting one's.
