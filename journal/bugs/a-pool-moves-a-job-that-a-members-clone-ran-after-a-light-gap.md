# A pool moves a job that a member's clone ran, after a light gap

**Found by** a model that read the code, and shown by another.

**How it showed.** A member handed a keyed child back, and only then found a gap that is not grave. Its owner saw no queued job to cancel, and resumed it. The pool
then asked, and started the job elsewhere, although the member's clone had run it.

**Cause.** Such a gap does not rename the epoch, so nothing remained of it after the owner's word.

**Fix.** The journal records when the last pause after a gap ended. A member vouches for no statement about a keyed child from before then. The end counts, and not the
beginning, since a refusal that is recorded during the pause carries no doubt of its own. It is a time, since compaction moves a statement to another entry.

**Cost.** One new record. A keyed job that was handed back but not yet vouched for ends as `interrupted`, clone or no clone.

**Tests.** `runner/a-pool-moves-a-job-that-a-members-clone-ran-after-a-light-gap`, and the story `a_keyed_job_does_not_move_on_a_word_from_before_a_light_gap`.
