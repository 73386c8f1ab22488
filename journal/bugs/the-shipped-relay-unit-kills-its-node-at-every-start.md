# The shipped relay unit killed its node at every start

**Found by** a model that followed the hosting guide on Debian 12.

**How it showed.** The node logged nothing, and died of SIGSYS every few seconds.

**Cause.** A node that is not root asks for its disk quota with `quotactl_fd`, which `@system-service` lacks. No test started that unit.

**Fix.** The unit allows that call, and any other fails with `EPERM` in place of killing. `EPERM` alone would have hidden quotas from the node.

**Tests.** Every case of `testing/systemd` now runs through that unit, and `every_unit_restarts_under_a_running_job` restarts all four.
