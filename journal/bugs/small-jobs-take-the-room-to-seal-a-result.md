# Small jobs take the room that sealing a reagent's result needs

- **Found by.** A model that reviewed the last fixes of 0.4.0. Release 0.3.0 has it too.
- **How it shows.** A run stays within its `reserve` while small jobs fill the disk. Its result is still unstored a minute
  later, and a few small jobs fail.
- **Cause,** by reading. Sealing is promised a sixteenth of the result, but can need 32 MiB. Counting what a run has
  written made this likelier.
- **Fix.** While a large result is promised or being written, other jobs leave up to 32 MiB more free. That changes
  nothing on a disk of over 2 GiB, whose margin is as large. Adding it to the promise would have stopped for good a task
  whose `reserve` only just fits its disk.
- **Test.** `testing/regressions/results/small-jobs-take-the-room-to-seal-a-reagents-result.py`.
