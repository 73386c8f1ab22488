# A row was saved under the spelling of an earlier question

**Found by** a model that tested the clients.

**How it showed.** After `status w/fc1`, the row `FC1` was saved in `results/fc1`.

**Cause.** The folder was named for the key as the home first saved it.

**Fix.** It is named for the row's key.

**Test.** `testing/regressions/client/key-is-reported-as-it-was-first-asked.py`.
