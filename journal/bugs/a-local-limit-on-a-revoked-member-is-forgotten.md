# A local limit on somebody whom the fleet had revoked was forgotten

- **Found by.** A reference model of access, in its 13th seed.
- **How it showed.** The fleet revoked Bob. A worker's owner allowed him one task, and revoked him again. After a new invitation he could run all
  that the roster gave.
- **Cause.** A local word was noted only in open accounts. An ended one took its limit from a live grant, and that was gone.
- **Fix.** A local grant sets the limit of an ended account too.
- **Test.** `who_may_run_what_follows_the_model_whenever_the_worker_hears_of_each_edit`.
- **Cost.** One record.
