# A host's settings and commands miss its pools

**Found by** three models, testing pools and the operator's tools.

**How it showed.**
- After `worker mirrors --use`, the pool stayed on the old mirrors, and was lost with them although `retire` succeeded.
- A pool dropped results after 7 days, although 30 had been reloaded on its host. It never got `max_rows`.
- `confirm-time` and `--declare-dead` left the pool waiting, and the host's status showed nothing.
- `retire` just after a start succeeded without looking at the pool, whose journal was only on that disk.

**Cause.** A pool is a worker of its own, which read its host's `worker.toml` once, at its start. A host that was stopping started no pool, and proved nothing of one.

**Fix.** [The host hands on](../a-hosts-pools.md) its settings in force, its declarations and those commands, and shows its pools in its status. A stop with proof starts the pools, gives them the settings, and needs the proof of each.

**Cost.** Those commands also wait for each pool, and fail if one that only this host can run is down for 10 s. A status waits 2 s at most. The limits of a pool with three hosts never go down.

**Tests.** `a-pool-stays-on-the-mirrors-that-its-host-has-left` in `pools/` and `operator/`, `pools/a-pool-drops-results-after-7-days-although-every-worker-keeps-them-for-30`, and in `operator/`:
`confirm-time-leaves-the-hosts-pool-waiting`, `retire-just-after-a-start-loses-a-pools-journal` and `a-rebuilt-hosts-pool-waits-for-a-mirror-that-was-declared-dead`.
