# Holes only after a quorum

**Problem.** A result of over 16 MiB gave its blocks back as it was sealed. For the whole upload, its only copy then lay in the worker's folder,
which the manual lets people restore at any time. Five finds came of that. The worst signed 20 MB of zeros as a success.

**Decision.** No byte of output is destroyed until a quorum of the mirrors has it.

- While the disk has unpromised room for the rest of the sealed copy, the files stay whole.
- Otherwise they give back what a quorum has reported, and all large results together seal at most four chunks ahead of that. Seven, with their pieces' padding, took more than the 32 MiB that are kept for it. With no mirrors, the job waits.
- Full mirrors drop one unfinished result for another only if no quorum has any chunk of it.
- A start that lacks chunks fetches those that the mirrors have, and seals the others from the folder.
- A mark, `has-holes-BLOB`, is synced in the job's folder before the first hole. It goes once every hole is filled. A survey of a marked folder
  leaves out each file with a block of zeros, names it, and keeps the folder.

At first each result had those eight chunks to itself, and [five took a running job's room](bugs/waiting-results-take-a-running-reagents-reserve.md).
None of the other options was built.

| Option | Why not |
|---|---|
| Never make holes | A result of over half the free room could not be stored. |
| Always make them, once a quorum has the bytes | A restore of a worker with its only node would then cost data on a roomy disk too. |
| Seal into the run folder, and rename | The systemd unit mounts the two folders apart. |
| Find holes by `SEEK_HOLE` | A copy fills them in. |
| List the hollow files in the mark | That takes blocks of a full disk. A length takes none. |

## What it costs

A large result lies on the disk twice until it is stored, so a job that needs that room waits for the upload. On a tight disk, a client that
fetches from the worker gets the result no faster than the mirrors do. We have not measured either.

A tree's copies make way once two mirrors have them, so it is spared the first cost. With one mirror, a large result is usually one blob and
is not. Making holes at once there would bring back the fault that this page is about, so we kept the cost.

## What is left

On a tight disk, [a result that is still one blob](bugs/a-tight-upload-frees-files-that-it-could-keep.md) loses bytes if the worker's folder and a quorum's copies go back together during an upload. The job is then `interrupted`, and names the file.
