# A pool's job fails for a reader of another member

**Found by** a model, testing pools.

**How it showed.** The pool accepted a job with `--reader carol`, and failed it since the only member that its user might use did not know Carol.

**Cause.** The member judged the readers again, by its own users.

**Fix.** A name that it would have refused now stands for the fleet's person of that name, who can read the child once they have a grant there. Recording the bare name would share the job
with any local user who has or gets it. The first fix left such readers out, and another model showed that the later grant which the guide advises then never helped.

**Cost.** A member's policy has 9 more bytes for each of the fleet's people with a grant there.

**Tests.** `a-pools-job-fails-for-a-reader-of-another-member` and `a-pools-reader-never-gets-the-result-once-granted-on-its-member`, in `pools/`.
