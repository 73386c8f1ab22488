# After `rotate-key`, nothing could be collected from a fleet's worker that was off

Deposits and the mirrors' policy name the old key, and only the worker makes them again. So `fetch` waited until it had run.

The home keeps its earlier keys, but cannot tell which one a silent worker last heard of. So until that worker has given the present key
a card, searches and downloads that get nothing try each key in turn.

The script is `testing/regressions/fleet/new-key-cannot-collect-while-a-fleets-worker-is-off.py`.
