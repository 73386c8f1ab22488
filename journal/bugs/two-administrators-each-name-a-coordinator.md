# Two administrators each named a fleet's first coordinator

The relay hid the founder's first worker from another administrator. He enrolled one, and was advised to name a coordinator.
Its census knew of no other worker, so it opened, and a key ran twice.

A census now waits for every other administrator, so his hears from the founder. The first fix only let the founder name the first
coordinator, and [still missed hidden workers](recovery-misses-another-administrators-worker.md).

The script is `testing/regressions/fleet/two-administrators-each-name-a-coordinator.py`.
