# Part of a result is sent again after the relay restarts

**Found by** a change that shifted the simulator's dice, so that `a_result_is_not_sent_again…` passed its limit of 32 pieces.

**How it shows.** Every node restarts under an upload of 1,500 pieces. In 3 of 640 set-ups, 37, 56 and 748 pieces crossed the lab's line twice.

**Causes.** There were two.

- One holder had it all, and the other was to fetch the rest. For 35 ms the relay could not find the first. The worker
  dropped it as a source at once, and had sent 780 pieces before it answered again.
- One holder came back 20 ms after the other, and so lacked some 60 pieces. A gap of up to 64 was always sent, since that is quicker than
  a fetch. That only matters if the job waits for nothing else.

**Fix.** A mirror stays a source for a second after it goes down. A gap of over 8 pieces is fetched if more than 128 are lacking in all.
The worst of 1,280 set-ups then repeats 32 pieces, and the next worst 20.

**Tests.** `a_source_that_the_relay_misses_for_a_moment_is_waited_for` and `a_short_gap_is_fetched_unless_the_job_waits_for_nothing_else`.
