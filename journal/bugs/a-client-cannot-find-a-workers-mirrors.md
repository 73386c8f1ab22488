# With the worker off, a client asked only mirrors that had gone or moved

**Found by** three models, which tested results, the operator's tools and a record of clients' requests.

**How it showed.** A new machine could not collect from a lab's own mirrors. After the host had replaced disks, a home
with an old card could not collect a small result, and its download of a large one stood still for ever.

**Cause.** A search asked the relay's list only if no mirror of the card answered, no mirror would name the members, and
a download never added a source.

**Fix.** One routine, `core/locate.rs`, asks the card's mirrors and the relay's for the members, follows what they name,
and saves those that name themselves. A search that leaves anything unfound uses it, and so does a download that stands
still for a second. Naming the members in every answer to a search was rejected, since that reads and verifies the
policy each time.

**Cost.** Two new messages. A search that finds nothing takes two or three more round trips, at most once in 10 s for
each worker once a member is known. Anyone on the relay who knows a worker's address can learn its mirrors' addresses,
as they could by leaving an item.

**Tests.** The story `a_home_with_an_old_card_finds_the_new_members`, and in `testing/regressions/`:
`history/an-old-card-hides-the-mirrors.py`, `history/own-mirrors-are-not-found-by-a-new-machine.py`,
`operator/own-mirrors-cannot-be-found-while-the-worker-is-off.py`, `results/no-collecting-from-a-labs-own-mirrors.py`
and `results/download-asks-only-mirrors-that-are-gone.py`.
