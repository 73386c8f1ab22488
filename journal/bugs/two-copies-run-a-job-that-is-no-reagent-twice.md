# Two copies run a job that is no reagent twice

**Open.** Found by the developers. `testing/regressions/limits/two-copies-run-a-job-that-is-no-reagent-twice.py` shows it.

**How it shows.** A worker is cut off, and its copy runs a keyed job whose task has no `require_key`. Both nodes that know of that lose
their disks. The original returns, and runs the key again.

**Cause.** The original cannot tell this from [a rebuilt relay](../rebuilt-relay.md), after which only reagents pause.

**What was tried.** With `Pause::covers_every_key` true after any gap, the script held, in one run. But every keyed job then waits for
its owner after a relay is rebuilt, and two stories that need those jobs to go on failed:
`a_worker_that_outlives_its_mirrors_waits_for_its_owner` and `a_worker_sees_that_rebooted_mirrors_lack_what_they_confirmed`.
Jobs without a key would still be exposed. So it was not kept.
