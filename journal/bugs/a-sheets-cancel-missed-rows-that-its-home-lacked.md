# A sheet's cancel missed the rows that its home lacked

**Found by** a model that merged sets of cancels with later fixes. No release had it.

**How it showed.** `batch --cancel` answered for rows without keys, and their jobs then ran. An older outbox had been put back, or another machine
had run the sheet with `--again`.

**Cause.** It went by the home alone, although [workers remember rows](../workers-remember-rows.md).

**Fix.** It asks the workers, and cancels the jobs that a resume would keep. A cancel that is made in place of a missing request names its row and
the digest of its files, so it also finds the job on a worker that is off.

**Test.** `client/a-sheets-cancel-misses-rows-that-its-home-lacks`.
