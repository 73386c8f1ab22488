# `worker recover` gave a worker the expired token of its journal

- **Found by.** A model that tested the operator's tools.
- **How it showed.** The command exited with 0, and the worker never got in.
- **Cause.** The journal's settings came back whole, although only the home's had been shown to work.
- **Fix.** If they differ, the command tries the journal's. If those fail and work with the home's token, it writes that. Otherwise it
  warns.
- **Tests.** `operator/recover-gives-a-worker-the-expired-token-of-its-journal.py`.
- **Cost.** Up to two more logins.
