# An old settings file took a worker back to its former fleet

- **Found by.** A model that tested the operator's tools.
- **How it showed.** After a restart with that file, the worker ran a key that its present fleet had spent.
- **Cause.** A start looked only for a missing `fleet` line.
- **Fix.** A former ticket in place of the present one makes the file old, at a start and at a reload.
- **Tests.** `operator/an-old-settings-file-takes-a-worker-back-to-its-former-fleet.py`, and the mutant `a-former-ticket-is-an-edit`.
- **Cost.** None.
