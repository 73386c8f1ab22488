# A cancel by ID missed the request that `--leave` had made for the same job

**Found by** a model that tested the Python package and left jobs.

**How it showed.** A keyed `submit` found its worker off, and was repeated with `--leave`, which signs a longer-lived
request. The user cancelled the first ID. The worker returned after that request had expired, refused the cancel, and
ran the second.

**Cause.** Only the named request was cancelled, and an expired one cannot spend its key.

**Fix.** A cancel also covers the home's other open requests for the same key and work, and the command waits until all
those cancels are left.

**Cost.** None.

**Tests.** The story `a_cancel_by_the_first_id_stops_the_twin_that_was_left`, and
`testing/regressions/connectors/cancel-misses-the-left-twin.py`.
