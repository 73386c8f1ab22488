# An open client never sent a cancel that its home owed

**Found by** a model that tested the connectors.

**How it showed.** A terminal's cancel reached nobody. A notebook then used that worker three times, and the reagent
ran.

**Cause.** A client delivered the home's cancels only once in its life.

**Fix.** Once a client has acted, it sends each cancel that it reads. Each Python call begins with a look at the outbox,
and a client that waits looks once a second.

**Cost.** One look for each call, and one a second during waits.

**Tests.** `testing/regressions/connectors/open-client-never-sends-a-cancel-that-the-home-owes.py`; the story
`a_client_that_has_acted_sends_a_cancel…`.
