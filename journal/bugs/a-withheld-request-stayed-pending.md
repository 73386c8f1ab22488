# A withheld request stayed pending

**Found by** the simulator, at seeds 236 and 1996, and traced by a model.

**How it showed.** A pending replacement was held back, because its user had cancelled another request with the same key and work. The worker
then answered that cancel with a conflict, which ends the reason to hold back. The process still did not send the request, so it had no answer
until a later command asked for it. Nothing ran wrongly.

**Cause.** The client looked for objections only to requests that it was sending, so it never looked at a withheld one again. A first fix made
the objection rarer, which only moved the failure to another seed.

**Fix.** Whenever a job changes, the client reviews the requests for its key that a cancel withholds. One that no cancel stands for any longer
passes the whole check again, and is then sent. A request that is withheld for another worker's job still waits for its user.

**Tests.** The simulator's `a_withheld_replacement_gets_its_answer_once_its_cancelled_twin_meets_a_conflict`.
