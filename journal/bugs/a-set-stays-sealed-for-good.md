# A set stays sealed for good

**Found by** the simulator, in 8 of some 15,000 new seeds.

**How it showed.** A worker waited for "its mirrors to finish handing the journal over", with a quorum up.

**Causes.**

- One member was lost, and another then went back, or had lied: it lacked the seal or the entries that it had promised. Every fill
  failed. A worker began a new round only if it could choose other voters, and it had just those two.
- Two members were full. They were level when the proposer asked, and the worker then gave the third one more small entry, for which
  their fills had no room. A sealed set commits nothing, so no room could be freed.

**Fix.** A worker ends a round whose voter shows less than it promised. A sealed set's fill may take up to 64 KiB at a time from the room that
is kept for deletions.

**What is left.** If most members are full and lack more than that, the set still waits for room.

**Test.** The simulator's `seeds_that_once_left_a_set_sealed_for_good`.
