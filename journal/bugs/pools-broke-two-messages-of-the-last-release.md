# Pools broke two messages of the last release

A model found both by comparing every field of the wire with release 0.5.0's. Neither was released.

A batch of keys had gained two required lists for `--replace`, so neither release could read the other's, and reagents stopped until every worker was upgraded.
The lists are now optional, and go only to a coordinator that has said that it reads them. A worker's first batch therefore frees nothing. Without the lists,
a worker whose journal had gone back could free a key that a replacement had used.

A loan had given two of its fields other types, so a step could not take a large result from a worker of the other release. Those fields are back, and the
result's holder is a further one.

The scripts are `an-upgraded-worker-gets-no-key-from-the-last-releases-coordinator.py` and `a-step-fails-while-its-workers-are-upgraded.py`, in
`testing/regressions/fleet`.
