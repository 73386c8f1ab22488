# A released job fails in a pool

**How it shows.** A person loses their identity, is invited again, and releases their suspended jobs. Each of those in a pool fails without starting.

**Cause.** The member judged the grant of the identity that had signed the request, and knew nothing of the release.

**Fix.** The pool names the identity that released the job. The member uses its grant if the roster shows that both are one person's.

**Tests.** `a_replaced_identitys_job_runs_only_once_it_is_released`, in `pool/who-runs-what`.
