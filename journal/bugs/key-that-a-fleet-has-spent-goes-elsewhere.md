# A key that a fleet has spent goes to a worker outside it

**Found by** a model that tested the clients.

**How it showed.** One worker of a fleet says that another has spent the key. The same home then runs it on a worker in no
fleet, with no `--again`.

**Cause.** `Book::may_have_run` leaves a claimed key to the fleet, which may have freed it since. That holds only if the next
worker is in that fleet.

**Fix.** A worker's card names its fleet. The home stops the key unless the next worker's card names the same one.

**Test.** `testing/regressions/client/key-that-a-fleet-has-spent-goes-to-another-worker.py`.
