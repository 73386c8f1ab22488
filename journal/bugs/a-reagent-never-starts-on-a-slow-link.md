# A fleet's reagent never started on a slow link

- **Found by.** A model that reviewed the worker's fixes. It was never released.
- **How it showed.** With a round trip of 2.6 s to the relay, an accepted job stayed queued for good.
- **Cause.** The recheck before a start takes two round trips, and was good for 5 s from the first.
- **Fix.** Only the roster says that a key was freed, so the 5 s count from that read. The look at the claims is good
  for 15 s.
- **Cost.** A rival's upload may be 15 s old, not 5, and go unseen. A round trip of 5 s still starts no reagent in a
  fleet, since `fleet free` would take such a worker for gone.
- **Tests.** `testing/regressions/fleet/reagent-never-starts-on-a-slow-link.py`.
