# An administrator of the last release cannot end a restored coordinator's wait

**Open.** Found by a model that tested the real programs. `testing/regressions/fleet/an-administrator-of-the-last-release-cannot-end-a-restored-coordinators-wait.py` shows it.

**What a user does.** The coordinator's host has the new release, and the administrator's laptop has ddc48bfc. The host is restored while its only mirror loses its disk. The owners end the pauses.

**What they see.** Every reagent waits: "has yet to hear from the administrators admin … Each should run `sealrun fleet status`". She runs that, `--without admin`, and `hub --recover`, and the wait stays. Nothing says that she must upgrade. One command of the new release ends it.

**How often.** 2 of 2. The control, with the new release on her laptop, holds. The wait is new in 8198f460.

**Cause.** Only `has_census_for(loss)` ends a loss, and an earlier client skips `Page::loss`, so none of its censuses has that number. By the code no lease is renewed either, so all jobs would stop after 72 hours.

**Considered, and not built.** The host cannot tell her new census from one that it has lost and is handed again. Its author orders a census, a
call can be replayed, and a restore may take the clock back. Counting a lost one could run a forgotten worker's keys again. The wait's text now
asks for the coordinator's release, where the worker writes it.
