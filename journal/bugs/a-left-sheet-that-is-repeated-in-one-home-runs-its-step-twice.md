# A left sheet that was repeated in one home ran its step twice

**Found by** a model that tested 0.6.0.

**How it showed.** The worker was off. `batch --leave` was repeated with a longer `--ttl`, and its step without a key then ran twice. So did a single `submit --leave`.

**Cause.** The repeat gave the source a second request, and the step named that one. The home went back to the first only once the worker had called one an alias.

**Fix.** A step goes on naming a left source while this home's later request for that key and work is its open twin.

**Cost.** The step still fails if the first request expires, and a repeat then retries it.

**Test.** `client/a-left-sheet-that-is-repeated-in-one-home-runs-its-step-twice`.
