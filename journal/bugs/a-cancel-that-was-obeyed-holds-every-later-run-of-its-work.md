# A former key's left cancel held every later run of its work

- **Found by.** A model that tested the fixes to fleets.
- **How it showed.** Ada left a cancel for a job without a key, and her identity was replaced. Each later run of that work was held, however many of
  them she cancelled.
- **Cause.** [The fix that holds such repeats](a-cancelled-row-without-a-key-runs-from-a-new-laptop.md) let only a release end the hold, though
  a held job's status advises a cancel too.
- **Fix.** The hold also ends when the present key cancels a held job that it sent itself. That home then has the cancel, as the lost one had.
- **Rejected.** Ending it at a cancel of the former key's job: a home that knows that job only by its ID would then run the row. An end after
  7 days would run the row for one who repeats her sheet later.
- **Cost.** The first repeat still waits for her word, however late it comes. An equal row that reaches the worker only after that word is not held.
- **Tests.** `fleet/a-cancel-that-was-obeyed-holds-every-later-run-of-its-work.py`, and the story
  `a_hold_on_work_ends_once_the_present_key_cancels_its_own_repeat`.
