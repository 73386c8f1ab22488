# Every used invitation and ticket of a fleet takes one of the institute's `--workers` places for good, so workers and people are refused far below the quota

**Open.** Found by a model that tested the real programs. `testing/regressions/hosting/a-fleets-people-use-up-the-quota-of-workers.py` shows it.

**What a host does.** Gives an institute `--workers 5`, which the guide describes as "how many of its workers each mirror will ever take". The
lab founds a fleet with one worker, and two people join it.

**What they see.** `sealrun_institute_workers` is 5. `worker init --fleet` for the second worker fails after 30 s with "most of the relay's
mirrors did not answer, have no room, or have rebooted…", which does not name the quota. In another trial, three workers and two
invited people took 9 places, and at the quota a person's `join` failed in the same way. By that count, a fleet of 500 workers and 5,000 people needs 6,001.

**How often.** 3 of 3. The control, with nobody invited, passes 2 of 2.

**Cause.** `admits` (crates/mirror/src/machine/dispatch.rs) lets a new register in by `gate.admits(key, 0)`, and `Quotas::admit`
(crates/relay/src/quota.rs) gives that key a worker's place. The fleet's own key has a register, and so has each invitation and ticket that is used.
`Mirror::tenants` leaves registers out, so `relay reclaim` cannot give those places back.

**The same mistake elsewhere.** It was mended for a lab's redirects, which have a count of their own (`admit_redirect`).

**Lead.** Count registers as redirects are counted.
