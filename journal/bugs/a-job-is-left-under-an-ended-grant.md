# A job was left under a grant that had ended

**Found by** the models that fixed left jobs.

**How it showed.** A user's access was ended and given again. `submit --leave` under the old card exited with 0, and nothing ran.

**Cause.** The mirrors knew only that the user had some grant.

**Fix.** An item's cover names its grant, and the policy has the present grant of each user who has had another.

**Cost.** 34 bytes of the policy for each such user.

**Test.** `testing/regressions/client/job-left-under-an-ended-grant-never-runs.py`.
