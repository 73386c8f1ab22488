# A key that lost many zeros ran on a second worker of a fleet

- **Found by.** A model that listed the documents' exceptions.
- **How it showed.** `A00001-000002` ran on one worker, and `A1-2` then ran on another. [The first worker](a-key-that-lost-nine-zeros-runs-twice.md) would have refused it.
- **Cause.** A coordinator had one hash for each key, and found lookalikes by guessing, up to eight zeros around several numbers.
- **Fix.** Such a key is claimed under [its bare form](../lookalike-keys.md#the-bare-form-in-a-fleet) too. A worker that has any uploads its keys again once, after its upgrade.
- **Tests.** `fleet/a-key-that-lost-many-zeros-runs-on-a-second-worker.py`, and the simulator's stories in `padding.rs`.
- **Cost.** A second claim for such a key. Under a coordinator of 0.5.0, `fleet free` must be given both forms.
