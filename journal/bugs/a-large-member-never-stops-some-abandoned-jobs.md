# A large member never stops some abandoned jobs

**Found by** a model, testing pools.

**How it showed.** A member with 430 running children returned after 30 had been abandoned. A third of those still ran 70 s later.

**Cause.** Each offer named the first 128 children that were due, by ID, so the same 256 or so took turns.

**Fix.** An offer names up to 96 waiting children, and then goes on through the others from where the last one ended. Naming the oldest leases first would starve the rest, since a stray is never renewed.

**Cost.** A pass over the member's leases for each offer.

**Tests.** `pools/a-large-member-never-stops-some-abandoned-jobs`, and `waiting_children_are_named_at_once_and_all_others_in_turn`.
