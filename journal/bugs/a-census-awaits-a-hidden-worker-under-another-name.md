# A census awaited a hidden worker under another name

- **Found by.** CI.
- **How it showed.** After a recovery, a ticket whose use the relay had hidden was issued again. The census then waited for `seq2/ticket`, where it
  had named `seq2`, the machine to start. No key ran twice.
- **Cause.** [The fix for withdrawn tickets](upgrade-misses-a-worker-whose-ticket-was-withdrawn.md) renamed each one that had a successor, even if the
  coordinator had that successor's keys.
- **Fix.** It has the other name only while the coordinator lacks a namesake's keys too, so that the two can be given up apart.
- **Cost.** None.
- **Test.** `fleet/ticket-is-used-again-after-a-recovery.py`, unchanged.
