# A removed worker stopped everybody's `rotate-key`

**Found by** a model that played a facility.

**How it showed.** After `worker retire` and `fleet remove`, it said to try again for good.

**Cause.** The home kept that worker's name, and took it for one outside any fleet, which must answer.

**Fix.** It counts as given up: it is told if it answers, and otherwise named as unconfirmed.

**Test.** `testing/regressions/facility/a-removed-worker-stops-everybodys-rotate-key.py`.

**Cost.** None known.
