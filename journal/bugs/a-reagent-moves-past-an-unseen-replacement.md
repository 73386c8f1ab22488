# A reagent moves past a replacement that its home cannot see

**How it shows.** One home replaces a cancelled job, another takes its reagent to a worker outside the fleet, and both jobs start.

**Cause.** The mover only looked the key up. A worker calls every key unused to a user with no grant, and does not name a replacement whose
inputs it is still pulling. The check also ran before the second worker's tasks were fetched, so a new task passed for no reagent.

**Fix.** The first worker [counts the move](../moving-a-key.md), or says why it cannot. The client asks once it has the tasks.

**Tests.** `client/a-reagent-moves-past-an-unseen-replacement`, `a_key_that_has_left_takes_only_a_replacement_that_knows_of_every_move`.
