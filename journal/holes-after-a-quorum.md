# Holes only after a quorum

**Problem.** A result of over 16 MiB gave its blocks back as it was sealed. For the whole upload, its only copy then lay in the worker's folder,
which the manual lets people restore at any time. Five finds came of that. The worst signed 20 MB of zeros as a success.

**Decision.** No byte of output is destroyed until a quorum of the mirrors has it.

- While the disk has unpromised room for the rest of the sealed copy, the files stay whole.
- Otherwise they give back what a quorum has reported, and sealing stays eight chunks ahead of that. With no mirrors, the job waits.
- A start that lacks chunks fetches those that the mirrors have, and seals the others from the folder.
- A mark, `has-holes-BLOB`, is synced in the job's folder before the first hole. It goes once every hole is filled. A survey of a marked folder
  leaves out each file with a block of zeros, names it, and keeps the folder.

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

## What is left

Mirrors that are full of unfinished results still drop one for another, if the worker has sealed all of it. On a tight disk that one may
have holes, and its sealed copy is then the only one until it is sent again. A result that is only partly sealed is never dropped, so two of those
can wait for each other until the host makes room or one is cancelled.
