# A former owner gets the worker back with a new laptop

Found by a model that tested the fixes to fleets. `fleet/a-former-owner-gets-the-worker-back-with-a-new-laptop.py` shows it.

- **How it showed.** A revoked owner returns as a plain user, and `worker allow owner … --task` limits him. After his next `fleet invite --replace`, he owns
  the worker, and `worker recover` gives him its secret key.
- **Cause.** `change_account` made an owner of whoever inherited a local grant under the name `owner`, whether or not his last identity owned the worker.
- **Fix.** An account that ends records if its identity had the name without the worker, and the next account inherits that. Asking who owns the
  worker when the next identity comes would disown a true owner, since an administrator has it between his two identities.
- **Cost.** One optional field in an account. One that an earlier release ended lacks it, and passes the worker on as before.
