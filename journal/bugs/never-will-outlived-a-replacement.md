# "It never will" outlived a replacement

**Found by** a model that reviewed `--replace`. No release had it.

**How it showed.** One home replaced a cancelled reagent's job, which then ran. Another home still had the first job's "it never will", and ran the
key on a second worker outside the fleet. Either its request was already saved and the first worker was off, or that worker had lost the
replacement in a gap.

**Cause.** A client that [asks other workers](../asking-other-workers.md) let the old word outrank mirrors that listed the key, and outrank silence.
And a worker agreed to a [move](../moving-a-key.md) while its journal might have lost keys.

**Fix.** The word serves only once the worker has counted this home's move, which the home now saves. A worker agrees to no move during a gap.
Dropping the word altogether would have been simpler, but a request that had moved would then wait whenever its first worker was off.

**Tests.** `client/never-will-outlives-a-replacement`, `a_word_that_a_job_never_started_frees_its_key_only_after_a_move` and
`no_key_leaves_while_its_replacement_may_have_run_in_a_gap`.
