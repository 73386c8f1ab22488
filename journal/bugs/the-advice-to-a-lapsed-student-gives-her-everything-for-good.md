# The advice to a lapsed student gave her everything for good

**Found by** a model that played a facility.

**How it showed.** She was told to ask for `worker allow`, which overrides the roster with every task and no end.

**Cause.** The advice had one text.

**Fix.** For a worker in one of the home's fleets it names `fleet allow`, and `doctor` passes that worker.

**Test.** `testing/regressions/facility/the-advice-to-a-lapsed-student-gives-her-everything-for-good.py`.

**Cost.** None known. `fleet people` still shows no local grants.
