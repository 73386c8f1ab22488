# A full NFS share turned a run's log into zeros

**Found by** a model that tested sealrun on NFS and under quotas.

**How it showed.** What a task printed while its share was full became zeros, and the job was `interrupted` for a
restore that never was.

**Cause.** The shim dropped bytes from memory once `write` had taken them. NFS refuses them only later.

**Fix.** Each log's bytes stay in memory until a sync has succeeded, and are written again after any error. The shim
syncs after 8 MiB, at the job's end, and before it blames a wrong length on a restore.

**Cost.** Up to 16 MiB of memory for a job, and a sync for each log that reaches the disk.

**Tests.** `testing/regressions/field/a-full-nfs-share-turns-a-runs-log-into-zeros.py`.
