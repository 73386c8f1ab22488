# Priorities

An urgent sample waited behind its own user's whole queue.

- **The priority is in the signed request, and is no part of its content.** So the relay cannot change it, a pool's member sees it, and a repeat with
  another priority is the same job. Had it counted as content, a row without a key would have run again when somebody made it urgent.
- **Without the right, `urgent` is not refused.** It orders the user's own jobs. The worker asks about the right at each start, so a grant or its
  withdrawal applies to jobs that are already queued.
- **The right is a fact of its own in the roster.** As a field of a grant it would have been replaced by the next `fleet allow`, and a worker that did
  not know the field would have ignored the whole grant.
- **`low` does not yield to other people.** Otherwise nobody would use it to order their own work.
- **A full queue still takes a few jobs that would pass the others.** Otherwise an urgent job would wait outside, behind the sweep that it is meant to pass.
- **On the waitlist for resources, a job falls in behind its user's jobs of a higher priority.** Letting the higher one pass instead makes a cycle as soon
  as another user's job stands between the two.
- **A sheet's `priority` column is the task's, if that has such a parameter.** With `--task`, other words in it are skipped and named, as 0.4.0 does.

No option was measured, since none of these choices bears on speed.
