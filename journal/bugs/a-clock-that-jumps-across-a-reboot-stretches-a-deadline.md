# A clock that jumped across a reboot stretched a deadline

**Found by** a model that read what [an earlier fix](a-client-clock-that-steps-ahead-starts-an-expired-reagent.md) had left.

**How it showed.** A laptop booted with its clock an hour ahead, and saved a reagent with `--ttl 5s` while it reached nobody. `resume` started that long afterwards.

**Cause.** The jump passed for the saved card's age, and nothing looked at the deadline again.

**Fix.** A request that is dated on this clock's word alone is saved with its lifetime. It leaves only once the worker, or most of its mirrors, have told the time. If its deadline is then
over 5 minutes too late, it waits and says so. It is sent once the worker must refuse it, which spends no key. Repeating a command with a key makes a new request at once.

**What failed.** The first version saved that verdict for good. In the simulator, a worker whose time was in dispute then had sound requests withheld. They are now judged again every 5 s.
That [forgot too much](../review-of-one-node-down.md#what-it-found), so the verdict is saved if the client's own clock has gone back.

**Not chosen.** Sending it straight to the worker while its true lifetime lasts. That would spare some waits, but a relay could hold it back until the stretched deadline.

**Cost.** One more round trip for such a request. It also waits while the worker's time is over 5 minutes behind. Two stories that date requests from an old card now give their client a boot to go by,
and the simulator's user cancels a request that is held like this, but only after a clock has been wrong.

**Tests.** `testing/regressions/client/a-clock-that-jumps-across-a-reboot-stretches-a-deadline.py`, and the mutant `a-guessed-deadline-is-not-checked`.
A mutant that does not ask the mirrors for the time survived, since the story's search for deposits asks them too. So no test needs that question.
