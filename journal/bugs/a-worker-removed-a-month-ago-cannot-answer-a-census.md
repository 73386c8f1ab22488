# A worker that was removed a month ago could not answer a census

- **Found by.** A model that tested fleets.
- **How it showed.** The census named it although it was running. That forced a waiver, and its key ran again.
- **Cause.** It may no longer read the log, so it never learned of the new host, and every call had to name the newest appointment.
- **Fix.** It takes the host from the clear part of an administrator's bulletin, once that host has told it that it is no member. It calls
  with the appointment 0, which the coordinator takes only from a removed worker. It still reads nothing of the roster.
- **Tests.** `fleet/a-worker-removed-a-month-ago-cannot-answer-a-census.py`, and the mutant `a-left-out-worker-is-unheard`.
- **Cost.** None.
