# `worker retire` passed a removed worker's result that ended during its wait

- **Found by.** A model that tested the operator's tools.
- **How it showed.** It waited for a running reagent, and said that the folder could go. Nobody could collect that result.
- **Cause.** It counted such results only before the stop.
- **Fix.** The worker counts them in its last word too.
- **Test.** `fleet/retire-passes-a-removed-workers-result-that-ends-during-the-wait.py`.
- **Cost.** None.
