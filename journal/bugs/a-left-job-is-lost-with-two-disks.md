# A left job does not run after two of three disks are lost

**Open, and shown to have no safe fix.** **Found by** the models that fixed left jobs.

**How it shows.** A job is left for a worker that is off. Two nodes lose their disks, and the third still has the request. The
worker begins a new epoch, in which the request gets `unknown` and never runs.

**Why.** In another world a copy of the worker, or this one before its disk was restored, ran the request on just the two lost
mirrors. The worker and the third mirror hold the same bytes in both. To run it in the first is to run it twice in the second,
whereas its user is now told, and can send it again.

Copies between mirrors do not help: the request survives, and what is lost is the proof that it has not run. Only a change of members between the
two losses could keep that.

**Test.** `testing/regressions/connectors/left-job-is-lost-with-two-disks.py` is expected to fail.
