# A worker that may have forgotten keys ran one again

**Found by** the models that wrote the manual, which listed it as an exception. A model that tested the release showed it.

**How it showed.** The worker was restored from a backup and its mirrors were lost. It began a new epoch, and a repeated
command spent its reagent a second time.

**Cause.** A new epoch trusted whatever ledger survived.

**Fix.** The epoch's first manifest says that the log may have a gap, unless [the worker's memo](../snapshots.md) shows
its disk to be current. So does any start that ends up behind that memo. The worker turns this into a pause of its
`require_key` tasks, which only `worker resume` with the pause's ID ends.

**Cost.** After a reboot and the loss of most mirrors, reagents wait for the owner even if the disk is intact. Other tasks
run, so a repeated key of theirs can still run again, as can a revoked user's job. Manifests and pauses have a new field.

**Tests.** `a_worker_that_outlives_its_mirrors…` and `a_worker_that_went_back…` in the simulator;
`testing/regressions/core/worker-that-may-have-forgotten-keys-runs-one-again.py`.
