# One boot with a slow clock misdates every export and listing

**Found by** a model that tested the core and its clocks.

**How it showed.** `worker export` had jobs accepted a year after they started, and `jobs --worker` put earlier ones a year back.

**Cause.** Worker time was printed as a date, with its offset and across its skips.

**Fix.** Reports go through `Clock::date_of`, and listings through `Clock::past_skips`.

**Cost.** None. A home still dates a signed statement by its newest card.

**Test.** `testing/regressions/core/one-wrong-boot-dates-every-later-export-a-year-ahead.py`.
