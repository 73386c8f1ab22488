# A cloned node that keeps the original's `--advertise` is never found out

**Found by** a model that tested hosting.

**How it showed.** Both ran with one mirror's key. Each took the other's place at the remaining nodes some 600 times in 30 s, so either store could confirm a commit.

**Cause.** A third node took every dial from a new run for a restart.

**Fix.** It refuses such a dial while the run that the URL leads to is up. If that run is still heard 10 s later, the third node says so with a MAC under the cluster's secret, and the clone stays down. A plain refusal would have let anybody who answers at a peer's URL stop a node for good.

**Cost.** A node that restarts without closing its links is let in once the old run counts as down, which takes about 1 s. Peers of the last release still let the clone in.

**Test.** `testing/regressions/hosting/a-clone-with-the-same-url-never-stops.py`. The router's `a_run_under_a_live_nodes_url_is_kept_out` has the decision.
