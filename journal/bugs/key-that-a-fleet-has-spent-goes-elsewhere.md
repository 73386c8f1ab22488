# A key that a fleet has spent goes to a worker outside it (open)

**Found by** a model that tested the clients.

**How it shows.** One worker of a fleet says that another has spent the key. The same home then runs it on a worker in no
fleet, with no `--again`.

**Cause.** `Book::may_have_run` leaves a claimed key to the fleet, which may have freed it since. That holds only if the next
worker is in that fleet.

**Open.** No fix has been tried. The core does not know a worker's fleet, so the draft would have to bring it.

**Test.** `testing/regressions/client/key-that-a-fleet-has-spent-goes-to-another-worker.py`, which is expected to fail.
