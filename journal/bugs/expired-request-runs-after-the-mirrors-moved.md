# An expired request ran after the mirrors had moved

- **Found by.** A model that tested the core.
- **How it showed.** The worker came back with a clock that was 5 minutes slow, to three new mirrors.
- **Cause.** Its time off was counted only by members whose lead it had journalled.
- **Fix.** A new member has the others' median lead.
- **Tests.** `core/expired-request-runs-after-the-mirrors-moved.py`, and the mutant `a-new-mirrors-clock-is-ignored`.
- **Cost.** None.
