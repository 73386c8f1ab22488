# A restored coordinator forgot a new worker

- **Found by.** A model that restored such a server.
- **How it showed.** A lab's one server, with its relay and its coordinator, was restored. A worker that was enrolled after the backup had
  run a key, which then ran again.
- **Cause.** That of [the census after a gap](a-census-after-a-gap-asks-no-administrator.md). A host that had lost its own appointment also
  dropped the news of its gap before it learned of that again.
- **Fix.** The same fix. A worker also keeps that news until a coordinator has confirmed its roster.
- **Tests.** `fleet/restored-coordinator-forgets-a-new-worker.py`, whose set-up now also ends the restored host's pause, and the story
  `a_host_that_has_forgotten_its_appointment_trusts_no_second_handover`.
- **Cost.** The same.
