# A former owner gets the worker back with a new laptop

Found by a model that tested the fixes to fleets. `fleet/a-former-owner-gets-the-worker-back-with-a-new-laptop.py` shows it.

- **How it showed.** A revoked owner returns as a plain user, and `worker allow owner … --task` limits him. After his next `fleet invite --replace`, he owns
  the worker, and `worker recover` gives him its secret key.
- **Cause.** `change_account` made an owner of whoever inherited a local grant under the name `owner`, whether or not his last identity owned the worker.
- **Fix.** An account that ends records if its identity had the name without the worker, and the next account inherits that. Asking who owns the
  worker when the next identity comes would disown a true owner, since an administrator has it between his two identities.
- **A second round.** An account that an earlier release had ended lacks that record, and still passed the worker on. Now only an account that
  says that its identity owned the worker does.
- **Cost.** One optional field in an account. A true owner whose invitation is still unused at the worker's upgrade gets back only the name and its tasks.
  An administrator keeps the worker until `worker allow owner ADDRESS --replace`.
- **Tests.** The script's second case begins on ddc48bfc. The story `a_former_owner_who_is_limited_does_not_get_the_worker_with_their_next_identity` catches the
  mutant `the-owners-name-passes-the-worker-on`.
