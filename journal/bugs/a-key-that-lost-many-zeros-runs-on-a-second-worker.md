# A key that lost many zeros runs on a second worker of a fleet

**Open.** Found by a model that listed the documents' exceptions. `limits/a-key-that-lost-many-zeros-runs-on-a-second-worker.py` shows it.

- **How it shows.** `A00001-000002` runs on one worker, and `A1-2` then runs on another. [The first worker](a-key-that-lost-nine-zeros-runs-twice.md) would refuse it.
- **Cause.** A coordinator has one hash for each key, and finds [lookalikes](../lookalike-keys.md) by guessing, up to eight zeros around several numbers.
- **Considered, not built.** A second claim, under the form without zeros. Frees, uploads and `fleet free` name a key by its own hash alone, so each would
  need the second one too, or a cancelled key would stay claimed for good. A coordinator of the last release would free only the first.
