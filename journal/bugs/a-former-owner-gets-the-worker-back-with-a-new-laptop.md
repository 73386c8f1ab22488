# A former owner gets the worker back with a new laptop

**Open.** Found by a model that tested the fixes to fleets. `fleet/a-former-owner-gets-the-worker-back-with-a-new-laptop.py` shows it.

- **How it shows.** A revoked owner returns as a plain user, and `worker allow owner … --task` limits him. After his next `fleet invite --replace`, he owns
  the worker, and `worker recover` gives him its secret key.
- **Cause.** `change_account` makes an owner of whoever inherits a local grant under the name `owner`, whether or not his last identity owned the worker.
- **Considered, not built.** Asking who owns it at that moment would disown a true owner, since an administrator has the worker between his two
  identities. The ended account has to record whether its identity was the owner, with a rule for accounts that earlier releases ended.
