# A suspended reagent still started after three weeks

- **Found by.** A model that tested a facility's use over weeks.
- **How it showed.** Its instrument was off for 18 of 21 days. A repeat of the sheet then ran a job that `status` had said would be
  cancelled after 7.
- **Cause.** The 7 days were also counted in running time, from when the worker read the replacement.
- **Fix.** They count from the roster's time of the replacement, by the clock if the mirrors' clocks agree. A release or a repeat checks
  them first.
- **Tests.** `facility/a-suspended-reagent-still-starts-after-three-weeks.py`, and
  `days_for_which_the_worker_was_off_count_if_its_mirror_has_seen_them_pass`.
- **Cost.** If the worker's and most mirrors' clocks are a week ahead, suspended jobs are cancelled early.
