# A node that answered late paused a starting worker's reagents

**Found by** a model that reviewed the fixes to mirrors and fleets. No release had it.

**How it showed.** One node had rebooted while another was down. The worker later started with all up, but that other
answered a second late. Its `require_key` tasks then waited for the owner.

**Cause.** A start has a gap if [such a witness](a-cut-off-original-runs-its-copys-job-again.md) is unheard, and did not wait for it.

**Fix.** It waits for up to 10 s.

**Cost.** If the witness is still down, that one start takes 10 s longer.

**Tests.** `a_start_waits_for_a_late_node…` in the simulator, and
`testing/regressions/core/restart-with-a-slow-node-pauses-reagents.py`.
