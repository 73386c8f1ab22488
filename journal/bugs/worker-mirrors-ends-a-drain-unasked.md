# `worker mirrors --use` ended a drain

- **Found by.** A model that tested the operator's tools.
- **How it showed.** A drained worker started a reagent after its mirrors were changed.
- **Cause.** The command has the settings read again, which ended a drain as a reload does.
- **Fix.** Only a reload or a restart ends it. `worker init --fleet` on a running worker counts as a reload.
- **Test.** `fleet/worker-mirrors-ends-a-drain-unasked.py`.
- **Cost.** None.
