# A missing segment went unnoticed, and a reagent ran twice

**Found by** a model that tested the client.

**How it showed.** With the oldest file of the outbox deleted, `doctor` and `repair` found nothing, and a spent key went
to a second worker.

**Cause.** The survey saw that the file was gone, and saved a manifest without it.

**Fix.** Each manifest lists every segment that was ever seen, with its length, and hands that on across boots. If one
is missing or shorter, or a writer's numbers have a hole, no request is made until the file is back or `repair` gives it
up.

**Cost.** A machine that has only part of a synchronisation may refuse new jobs until the rest arrives. Questions and
cancels go on.

**Tests.** `testing/regressions/client/a-missing-segment-goes-unnoticed-and-a-reagent-runs-twice.py`; the story
`a_home_that_lacks_a_segment…`.
