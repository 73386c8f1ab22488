# `submit_many` with a step left none of its reagents

**Found by** a model that tested the connectors.

**How it showed.** It said that two were sent, but nothing ran when their worker returned.

**Cause.** Python raised `PartlySent` before it left the saved requests.

**Fix.** It leaves them first.

**Cost.** None.

**Tests.** `testing/regressions/connectors/submit-many-with-a-step-leaves-none-of-its-jobs.py`.
