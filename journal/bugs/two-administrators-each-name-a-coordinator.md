# Two administrators each named a fleet's first coordinator

The relay hid the founder's first worker from another administrator. He enrolled one, and was advised to name a coordinator.
Its census knew of no other worker, so it opened, and a key ran twice.

Two coordinators learn of each other through a worker that both rosters list. So another administrator can now name the first
only if the roster has a worker that the founder enrolled. `--recover` overrules that, for a founder who is gone.

The script is `testing/regressions/fleet/two-administrators-each-name-a-coordinator.py`.
[A recovery can still miss a hidden worker](recovery-misses-another-administrators-worker.md).
