# A pool's sweep shut out longer jobs

Behind 10,000 jobs of 5 ms on a pool, another user's job of half a second took 40 s, until the sweep was over. It now takes 0.8 s.

A member holds short jobs ahead of its slots. Whether it had room was judged by the next job's own task, and a longer task holds none ahead. So that job
needed the member to have fewer children than slots, and the sweep refilled it first.

Each child now counts as a part of what the member could hold of that child's task. Room is then the same for every task, and turns decide who gets it.

The simulator's outcomes gave no times, so its pools never held a job ahead. Those of the seeds with `needs` now do, and so does
`a_sweep_that_members_hold_ahead_shuts_out_no_longer_job`.
