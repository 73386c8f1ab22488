# A left replacement claims to suspend a queue

- **Found by.** Replacing a stolen identity while the coordinator was off.
- **How it showed.** `fleet invite --replace` said that the person's queued jobs were suspended, and they started.
- **Cause.** Workers obey only left revocations and orders, and the command's note did not depend on whether its edit was left.
- **Fix.** It says that the old identity still works, and names `fleet revoke`, which workers obey at once.
- **Tests.** `fleet/left-replacement-claims-to-suspend.py`.
