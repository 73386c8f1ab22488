# Nobody could change keys after a lab had made a new fleet

**Found by** a model that played a facility.

**How it showed.** `rotate-key` waited for the first fleet's coordinator for good.

**Cause.** Every fleet in the home had to answer.

**Fix.** A silent fleet is skipped if all its workers answer from outside it. For any other, the error says how to give it up.

**Test.** `testing/regressions/facility/nobody-can-rotate-a-key-after-a-new-fleet.py`.

**Cost.** None known.
