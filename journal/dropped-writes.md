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

**What is left.** A failure in a job's first 5 s is missed if Linux forgets the inode, or tells another program, before the question.
