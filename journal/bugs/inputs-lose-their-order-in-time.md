# Inputs lose their order in time (open)

**Found by** a model that tested the client.

**How it shows.** An index that was newer than its data is older for the task.

**Cause.** An input's entries carry no time, so they are dated in the order of their names.

**Open.** No fix has been tried. The time could go in under `Keep::All`, which keys do not compare.

**Test.** `testing/regressions/client/inputs-lose-their-order-in-time.py`, which is expected to fail.
