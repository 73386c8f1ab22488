# A conflict said that a cancelled job may have started

**How it showed.** A user cancelled a queued job, and was told that it never started. They repeated its key with other
parameters, and the `conflict` said that the job with the key "may have" started.

**Cause.** That sentence was the same for every conflict.

**Fix.** The view of a conflict looks for the other job's signed outcome in the home. A home that lacks it still says "may have",
and gives the `status` command that finds out.

**Test.** `a_conflict_says_whether_the_keys_job_never_started` in `crates/cli/tests/commands/keys.rs`.
