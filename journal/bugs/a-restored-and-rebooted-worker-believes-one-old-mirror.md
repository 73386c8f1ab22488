# A restored and rebooted worker believed one old mirror

**Found by** a model that tested 0.6.0.

**How it showed.** Two of three nodes committed a reagent. One went back to a snapshot with its memory, and the other went down. The worker was restored from a backup of its
present term and rebooted, and ran the reagent again.

**Cause.** Such a backup looks like a power cut, after which a majority elects the worker.

**Fix.** The file `origin` shows that a folder's files were restored or copied. Such a start now hears every member, unless the machine's memo shows its last commit.
The worker renews that file as it launches each reagent, so a backup that is written in place shows too.

**Cost.** Two syncs beside a reagent's start, at most ten times a second. A folder that moves to another machine starts only once all its mirrors answer.

**What is left.** A snapshot of the worker's volume keeps `origin` as it was. Hearing every member after each reboot would close that, and stop all reagents after a power cut
while one node is down. The start does not wait for the renewal, so a crash just then can hide a backup that is written in place.

**Tests.** `runner/a-restored-and-rebooted-worker-believes-one-old-mirror`, and `a_backup_of_the_present_term_hears_every_member`.
