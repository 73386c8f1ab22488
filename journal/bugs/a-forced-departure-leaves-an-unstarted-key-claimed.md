# A worker that was forced out of its fleet kept the key of a job that would never start

- **Found by.** A model that fixed the unforced case.
- **How it showed.** A reagent was cancelled while the coordinator was off, and its worker left by `reload --force`. It said "it never will",
  and every other worker refused the key for good.
- **Cause.** The outcome was signed already, and leaving dropped the call that would have freed its key.
- **Fix.** The worker goes on making that call, across restarts. The first try lost it whenever no commit was pending, which the simulator found.
- **Rejected.** Withholding the outcome would hang its user if the coordinator is gone, which is what `--force` is for.
- **Tests.** `fleet/a-forced-departure-leaves-an-unstarted-key-claimed.py`, and `a_worker_that_is_forced_out_frees_its_keys_later`.
- **Left.** The key is free only once both have been on together. If the coordinator has moved by then, it takes `fleet free`.
  `limits/a-key-that-a-departed-worker-holds-runs-once-it-is-freed.py` checks that.
