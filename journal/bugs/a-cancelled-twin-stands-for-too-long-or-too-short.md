# A cancelled request stood for its work for too long, or not for long enough

**Found by** a seed, and by a model that read the code.

**How it showed.** After the clock had gone back, `--again` was withheld for a request that had been cancelled before. And a request that was withheld
for its cancelled twin was sent once the worker called that twin `unknown`.

**Cause.** Only their dates said which of a cancel and an `again` came last. A twin stood only while it was open or refused.

**Fix.** `again` saves the twins that it has seen, as `Fact::Outranks`. A twin that ends `unknown` with no receipt still stands.

**Cost.** One new fact in a home's outbox.

**Tests.** `again_outranks_a_cancel_that_it_has_seen_although_the_clock_has_gone_back` and `a_cancel_still_stands_if_the_worker_cannot_say_what_became_of_its_request`.
