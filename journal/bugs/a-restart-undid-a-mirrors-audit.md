# A node's restart stranded results

**Found by** a model that reviewed the fixes to mirrors and fleets. No release had it.

**How it showed.** A node had rebooted, with every other up. Later its process restarted while another was down, and
the results of a worker that was off could not be fetched.

**Cause.** The check that clears a rebooted mirror's word on a policy was kept only in memory.

**Fix.** The store records it under the number of the doubt, which a reboot or a restore changes and a restart does not.

**Tests.** `a_rebooted_member_has_no_vote_until_it_has_heard_every_other`, and
`testing/regressions/core/restart-of-a-node-strands-results.py`.
