# A left cancel was dropped when its laptop was replaced

- **Found by.** A model that tested a facility's use over weeks.
- **How it showed.** The new identity repeated its sheet, as the guide advises, and the cancelled row ran.
- **Cause.** The worker reads the roster first, and then obeyed and kept nothing of a key without a grant.
- **Fix.** A former key's left cancel *holds* the job, in a record of its own. The job is then suspended, and no repeat ends that, only
  `release JOB`. A job that the present key has sent or released is never held, so a copy that a mirror brings later does nothing.
- **Tests.** `facility/a-left-cancel-is-dropped-when-its-laptop-is-replaced.py`, and the mutants `a-former-keys-cancel-is-dropped` and
  `a-repeat-ends-a-hold`.
- **Cost.** Whoever has a stolen key can make a queued job need `release`. Obeying the cancel was rejected, since a thief could then spend
  the queue's keys.
