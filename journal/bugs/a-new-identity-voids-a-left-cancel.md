# `rotate-key` voided a cancel that the worker had not read

**Found by** a model that tested the Python package and left jobs.

**How it showed.** A queued job's cancel was left for a fleet's worker that was off, and its user ran `rotate-key`. The
worker read the roster first, dropped the old identity's cancel, and ran the job.

**Cause.** `rotate-key` refused while a request had no receipt, but not while a cancel had no answer.

**Fix.** It refuses, with `pending`, until the worker has answered. Obeying a replaced identity was rejected, since its
thief could then cancel reagents. A cancel that only another machine knows of is still not seen.

**Cost.** A user with an open cancel for a worker that is off cannot rotate until it returns, or is removed from the
fleet and the home. The lab can still invite them again with `--replace`, which suspends their queued jobs.

**Tests.** `testing/regressions/connectors/rotate-key-voids-a-left-cancel.py`.
