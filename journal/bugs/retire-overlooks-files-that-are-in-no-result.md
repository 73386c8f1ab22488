# `worker retire` overlooked files that are in no result

**Found by** a model, on real processes.

**How it showed.** A task wrote above its own folder, and the file was set aside in the run folder's `left`. `worker retire` said that the mirrors had everything.

**Cause.** It asked `worker kept`, which lists only what is named for a job.

**Fix.** It also refuses while `left` holds anything.

**Test.** `testing/regressions/operator/retire-needs-fresh-proof.py`.
