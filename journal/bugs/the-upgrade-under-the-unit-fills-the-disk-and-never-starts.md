# The upgrade under the unit filled the disk and never started

- **Found by.** A model that tested field conditions.
- **How it showed.** A worker of 0.4.0 had kept 600 MB on a disk of 1,000 MB. After the upgrade it filled that disk, and
  exited.
- **Cause.** The unit mounts the two folders apart, so the import copied what it could not rename, and left its draft
  behind.
- **Fix.** Between mounts, kept output stays where it is, and `worker kept` reads it there. A copy that fails is
  removed.
- **Cost.** A result that is still unstored at the upgrade needs room for a copy. Without it the start fails, says so,
  and frees the room again.
- **Tests.** `testing/regressions/field/the-upgrade-under-the-unit-fills-the-disk-and-never-starts.py`.
