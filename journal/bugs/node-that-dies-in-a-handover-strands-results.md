# A node that dies in a handover strands results

**Found by** a model that tested the core promises.

**How it showed.** With the worker off, a member died after the set was sealed. No result could be fetched, and no job could be left.

**Cause.** A member that had sealed the set counted in no check of the policy.

**Fix.** It now says which successors it has signed for, and counts while most of those have not learnt of a later set.

It also [takes left items](../items-left-in-a-handover.md), which count once most of each proposed set has them too.

**Test.** The simulator's `results_are_served_if_a_member_dies_at_any_step_of_a_handover` and
`a_job_can_be_left_if_any_member_dies_at_any_step_of_a_handover`, the model of holdings, and
`testing/regressions/core/node-that-dies-in-a-handover-strands-results.py`.
