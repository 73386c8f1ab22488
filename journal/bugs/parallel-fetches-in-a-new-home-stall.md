# Parallel fetches in a new home stalled while the worker was off

- **Found by.** A model that tested the clients.
- **How it showed.** With a node down too, some of eight fetches stood still for 10 s, or failed as `stalled` under a
  shorter `--wait`.
- **Cause.** Each process saved the mirrors that it had found so far, and each such record replaced the last. So one
  process took a holder from another, which then rested before it looked again.
- **Fix.** The records add up. The same race, read in the code, could keep a search for deposits from a mirror that
  another process had just saved. A search now goes by the mirrors that it knows itself.
- **Test.** `testing/regressions/client/parallel-fetches-in-a-new-home-stall.py`.
