# A home on an SMB share could not be used

**Found by** a model that tested labs' own set-ups.

**How it showed.** After its first write, every command failed with EINVAL, or with EACCES under other mount options.

**Cause.** The segment was opened under a second hard link. It was also locked, and on SMB a lock stops other
descriptors' reads.

**Fix.** There are no hard links any more, and each writer locks a file that is never read. If a share refuses to rename
the open segment, it is copied to its new name.

**Cost.** A client holds two files, not one.

**Tests.** `testing/regressions/field/a-home-on-an-smb-share-cannot-be-used.py`, which imitates the EINVAL. The fix was
not tried on a real share.
