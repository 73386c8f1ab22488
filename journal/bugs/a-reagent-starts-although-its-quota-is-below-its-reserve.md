# A reagent started although its quota was below its reserve

**Found by** a model that tested sealrun on NFS and under quotas.

**How it showed.** With 70 MiB of quota left, a task with `reserve = "120MiB"` started, spent its key, and lost the rest
of its run.

**Cause.** Room was measured by `statvfs`, which knows no quotas of accounts, groups or Btrfs subvolumes.

**Fix.** Every measure of room also asks `quotactl_fd`, for mirrors too. Where that gives no answer, as on Btrfs and
NFS, the worker takes the room in an unnamed file for a moment, before a job with `require_key` or `reserve` gets its
slot. A first try takes no more than the jobs are about to be promised. A failed one is repeated only after 5 s, and
never while a run is owed room.

**Cost.** Five more system calls for each measure. NFS before 4.2 cannot set room aside, so its quotas stay unseen.

**Tests.** `a_reagent_waits_for_a_quota_that_only_a_try_shows`, and in `testing/regressions/field`, the script of this
name and `quotas-hold-back-only-what-does-not-fit.py`. Btrfs is real there. The answer of `quotactl_fd` is imitated,
since the test kernel had no accounts' quotas.
