# A refused repeat freed a spent key

A worker whose journal has gone back can ask to hold a key that it has spent. The coordinator refuses, and the worker
then settles its doubt. It gave up the spent claim if its ledger had *any* job with that key, even one of a task that consumes
nothing, such as a check that is named after the same flow cell. The key then ran on another worker, on nobody's word.

The ledger now gives one answer, a `Usage`, from the jobs that consume the key. And while a gap awaits its owner, a worker
no longer takes a key that it lacks for one that `forget-keys` removed.

The script is `testing/regressions/fleet/refused-repeat-frees-a-spent-key.py`.
