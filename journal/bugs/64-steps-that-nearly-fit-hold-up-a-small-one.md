# 64 steps that nearly fit the disk hold up a small one

- **Found by.** A model that reviewed the fixes to the worker.
- **How it shows.** 64 steps each need nearly all of a 100 MiB disk, so none can start. A later step of 1 MB waits behind them.
  Nothing is lost.
- **Cause.** A step [gives up its turn](64-steps-that-cannot-fit-hold-up-a-small-one.md) only if it needs more than the disk's
  size. That ignores the room that is always kept back.
- **Open.** Not reached. The lead is to subtract that room in `sit_out`.
- **Test.** `testing/regressions/core/64-steps-that-nearly-fit-hold-up-a-small-one.py`, an expected failure.
