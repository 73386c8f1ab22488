# A synchronisation after `rotate-key` destroyed the new key

**Found by** a model that tested the clients.

**How it showed.** A laptop's old `identity` was copied over the new one, and neither machine could reach its results.

**Cause.** The new key had no name but `identity`, which [stands for several contents](../names-for-contents.md). It
also kept the time at which the rotation had begun, so a later copy of the old key passed for newer.

**Fix.** A rotation also saves the key as `successors/OLD/NEW`, and writes `identity` anew. A home whose `identity` has
a successor takes that, and mends the file. With two successors it takes neither, and both keys stay on the disk.

**Cost.** One small file for each rotation. A key that an earlier release made has no such copy.

**Tests.** `testing/regressions/client/a-synchronisation-after-rotate-key-destroys-the-new-key.py`.
