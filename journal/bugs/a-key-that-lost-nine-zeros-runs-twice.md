# A key that lost nine zeros ran twice

- **Found by.** A model that listed the documents' exceptions.
- **How it showed.** `417` ran after `000000000417`.
- **Cause.** A ledger has only hashes, so [lookalikes](../lookalike-keys.md) are guessed, and the guesses ended at eight zeros.
- **Fix.** A key that is only a number, as a spreadsheet needs to drop its zeros, is tried with every padding that fits in a key.
  One number within other text is tried with up to 24. Nothing stored changes, and the new guesses come after the old ones, so
  every release's keys are found. A worker or coordinator of the last release still stops at eight.
- **Cost.** Up to 256 lookups for such a key in place of 8, and 16 more for each number of any other.
- **Tests.** `limits/a-key-that-lost-nine-zeros-runs-twice.py`.
- **A second round.** `A1-2` still ran after `A00001-000002`. A ledger now files such a key under its form without zeros too, which costs one more hash
  in memory and in the journal. The script has a case for it. `a_key_with_many_zeros_bars_its_lookalikes_after_its_job_is_dropped` is its story.
  [A fleet's other workers](a-key-that-lost-many-zeros-runs-on-a-second-worker.md) only guessed until a later fix.
