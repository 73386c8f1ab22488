# Dropped writes

**Problem.** Linux writes a task's files in the background. If that fails, it counts the pages as clean, and they read as zeros once
it has needed their memory. [A job succeeded that way](bugs/a-run-whose-writes-the-disk-dropped-succeeds-with-zeros.md).

| Option | Verdict |
|---|---|
| Sync each file at the job's end. | Not built. It writes a large result twice, and misses a file whose inode Linux has forgotten. |
| Ask each file with `sync_file_range`, before reading it. | Not enough: a write can fail between the question and the read. |
| **Ask each file after reading it.** | Chosen for every job. It writes nothing. |
| `syncfs` on a descriptor that was opened before the spawn. | Not built. Its first answer includes any failure since the mount that nobody has asked about, and one call took 1.3 s on a busy disk. |
| **`syncfs` on a thread once a job is 5 s old, and again at its end.** | Chosen as well. The first call only clears old failures, and the job's own files decide about that time. |

The second call cannot say whose write failed. A job with files is then `interrupted`, and still delivers them. A log needs none of
this, since the shim keeps its bytes until they are synced.

A reagent's short run is not synced for this purpose, since the question after the read proves as much.

That left a failure in a job's first 5 s, if Linux forgot the inode or told another program before the question. Two patches followed:
[a descriptor from before the spawn](bugs/a-write-dropped-in-a-jobs-first-seconds-succeeds.md), and
[a search for holes](bugs/a-short-job-whose-write-was-dropped-succeeds.md).

## Asking after every job

Release 0.5.0 [still succeeded with zeros](bugs/a-dropped-write-that-leaves-no-hole-succeeds.md) in six ways. Every question to a single
file fails once that file is gone, so now the disk is asked after every job that has had files.

| Option | Verdict |
|---|---|
| `syncfs` after every such job. | Right, but it waits for every neighbour's data. It stays for reagents, for jobs of over 5 s, and where no probe can be mounted. |
| **A volatile overlay as a probe.** | Chosen. Its `fsync` writes nothing, and fails if any write to the disk below has failed since the mount. In a prototype it took 5 to 10 µs. Each shim mounts one, at no path, and mounts it anew after a failure. |
| The probe alone. | Not enough: a file that is still in memory can be dropped between the question and the worker's read. So the result's own files are written out first, without a flush. |
| On overlayfs, sync each file. | Not built. It cannot speak for a file that was deleted, or whose error another program took, and the script does both. |
| **On overlayfs, ask the disk below.** | Chosen. An overlay's `statfs` gives that disk's counts of blocks and inodes, so the shim looks for a mount with the same four numbers. Docker binds `/etc/hosts` from its own disk. The script imitates that, and Docker itself was not tried. |
| **Treat FUSE as an overlay.** | Chosen after a review, in which a reagent succeeded with zeros on fuse-overlayfs. Linux passes `syncfs` on only for virtiofs, which is exempt and was not tried. No probe is set on FUSE, since it would answer for the wrong file system. |
| Refuse every overlay. | It would stop each first trial in a container. Only one whose disk is out of sight is refused. |
| Before Linux 5.8, sync each file. | Not built, for the same reason. Such a kernel is refused, unless its table of types has `s_wb_err`, the count that 5.8 added. No vendor's kernel was tried. |

**Cost.** With a probe, a job without files makes two calls of `fsync` on it, in place of opening and closing its folder. A short job with
files waits until the disk has taken them, so a large result that was made within 5 s is now written twice. Without a probe, it waits for `syncfs`.

A sweep's small result is now [read by the shim](what-a-start-costs.md#jobs-with-small-files) before the question, so it is not written out.

**What is left.** Without a probe, a job that ends within 0.1 s and leaves no file is not asked about. To go wrong, a file would have to be
written out, dropped, forgotten, read back and deleted in that time.
