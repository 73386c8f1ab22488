# A fleet's invitations use up its institute's `--workers`

**Found by** a model that tested hosting.

**How it showed.** With `--workers 5`, one worker and two invited people took every place, and the second worker could not enrol.

**Cause.** A register's key was admitted as a worker's. The fleet has one, and so has each invitation and ticket that is used.

**Fix.** Registers have a count of their own, with the limit that redirects have. Their bytes are still charged. The mirror names its registers when it opens and at each audit, which frees the places that they took before, with no change of format.

**Cost.** One token can take twice as many of a mirror's entries.

**Test.** `testing/regressions/hosting/a-fleets-people-use-up-the-quota-of-workers.py`.
