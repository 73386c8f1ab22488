# Inputs lose their order in time

**Found by** a model that tested the client.

**How it shows.** An index that was newer than its data is older for the task.

**Cause.** An input's entries carry no time, so they are dated in the order of their names.

**Fix.** The order goes in under `Keep::All`, which keys do not compare.

**Cost.** Inputs whose order in time is not that of their names are read once more, for the digest without it.

**Test.** `testing/regressions/client/inputs-lose-their-order-in-time.py`.
