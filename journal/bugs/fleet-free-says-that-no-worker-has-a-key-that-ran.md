# `fleet free` said that no worker had a key that ran

- **Found by.** A model that tested fleets.
- **How it showed.** It did so when it was repeated, and during a census.
- **Cause.** It left out claims that were already freed, and took a missing claim for proof.
- **Fix.** A freed key is reported as it was the first time. While any worker's keys are missing, the command names them and says that it
  cannot tell.
- **Tests.** `fleet/fleet-free-says-that-no-worker-has-a-key-that-ran.py`.
- **Cost.** None.
