# 64 steps that nearly fit the disk held up a small one

- **Found by.** A model that reviewed the fixes to the worker.
- **How it shows.** 64 steps each need nearly all of a 100 MiB disk, so none can start. A later step of 1 MB waits behind them.
  Nothing is lost.
- **Cause.** A step [gives up its turn](64-steps-that-cannot-fit-hold-up-a-small-one.md) only if it needs more than the disk's
  size. That ignores the room that is always kept back.
- **Fix.** If every step with a turn lacks room, and no job has been promised any, the last of them gives up its turn until there is room
  for it. So the steps behind it are tried one by one, and the first 63 keep their order.
- **Not chosen.** Subtracting the room that is kept back would leave out a disk that other data fills. Giving no turn to any step that lacks room
  would have a long pipeline on a tight disk read every listing again after each job.
- **Test.** `testing/regressions/core/64-steps-that-nearly-fit-hold-up-a-small-one.py`.
