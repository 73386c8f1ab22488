# `--retry-failed` ran a row again that had succeeded on another machine

**Found by** a model that tested 0.6.0.

**How it showed.** A row failed on a laptop, succeeded on a desktop with `--again`, and the sheet grew. The laptop's `--retry-failed --resume` ran it again. If the desktop's job had failed too, it made no new one.

**Cause.** The home judged its own failure, although it had just named the later job as the one that `--resume` keeps. The worker looked for later jobs only under the grown sheet's name.

**Fix.** With `--resume`, a retry judges the row's newest job if that is another machine's. The worker also answers a retry with any later job of the sheet whose job it names.

**Cost.** None was measured.

**Tests.** `client/retry-failed-runs-a-row-again-that-succeeded-on-another-machine`, and `an_edited_sheets_retry_gets_the_later_job_of_the_sheet_that_failed`.
