# Another fleet's group read the jobs that were shared with its namesake

**Found by** a model that tested access.

**How it showed.** A worker moved to another fleet, whose `students` then fetched a result that was shared with the first fleet's.

**Cause.** A job's record, and the mirrors' audience, had only the group's name.

**Fix.** A worker that has been in another fleet records and looks up groups as `NAME@FLEET`.

**Test.** `testing/regressions/access/another-fleets-group-reads-jobs-shared-with-its-namesake.py`.

**Cost.** On a worker that has moved, the groups of earlier jobs read nothing more, even if it had moved before the upgrade.
