# A node that dies in a handover strands results

**Found by** a model that tested the core promises.

**How it showed.** With the worker off, a member died after the set was sealed. No result could be fetched, and no job could be left.

**Cause.** A member that had sealed the set counted in no check of the policy.

**Fix.** It now says which successors it has signed for, and counts while most of those have not learnt of a later set.

**Open.** A sealed set still takes no left item, so the scripts for this bug still fail.

**Test.** The simulator's `results_are_served_if_a_member_dies_at_any_step_of_a_handover`, and the model of holdings.
