# On NFS, a second start of one folder killed its reagent's run

**Found by** a model that tested sealrun on NFS and under quotas.

**How it showed.** A worker or node was started on a second machine that mounted its folder. Both wrote one journal. A
run was killed, and a confirmed left job was lost.

**Cause.** Only the folder was locked, and NFS keeps such a lock on the machine that took it.

**Fix.** `DirLock` also locks the file `lock`, which is open for writing and never read. The folder's lock stays, since
a restore can replace that file and earlier releases know no other. `worker stop` on the wrong machine says so.

**Cost.** A share that refuses locks now refuses the start. One that is mounted with `nolock` or `local_lock` still
excludes nobody.

**Tests.** `testing/regressions/field/on-nfs-a-second-start-of-one-folder-kills-its-reagent-run.py`.
