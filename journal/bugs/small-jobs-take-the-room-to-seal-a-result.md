# Small jobs take the room that sealing a reagent's result needs (open)

- **Found by.** A model that reviewed the last fixes of 0.4.0. Release 0.3.0 has it too.
- **How it shows.** A run stays within its `reserve` while small jobs fill the disk. Its result is still unstored a minute
  later, and a few small jobs fail.
- **Cause,** by reading. Sealing is promised a sixteenth of the result, but can need 32 MiB. Counting what a run has
  written made this likelier.
- **Open.** The promise should have that least size. No fix has been tried.
- **Test.** `testing/regressions/results/small-jobs-take-the-room-to-seal-a-reagents-result.py`, which is expected to fail.
