# `doctor` passed a worker that had no quorum

**Found by** a model that tested the operator's tools.

**How it showed.** Two of a lab's three mirrors were down, and `doctor --dir` printed only `ok`.

**Cause.** It read what the journal waits for only while the worker was starting.

**Fix.** It fails if the journal waits for anything, or the worker has no connection.

**Tests.** `testing/regressions/operator/doctor-finds-nothing-without-a-quorum.py`.
