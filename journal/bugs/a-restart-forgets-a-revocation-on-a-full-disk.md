# On a full disk, a restart forgot a revocation that was not confirmed

- **Found by.** A model that wrote scripts for the documented limits.
- **How it showed.** A worker that lacked its mirrors was told to revoke Bob, and was restarted. Bob's queued reagent ran.
- **Cause.** [Such a command is kept in a file](a-restart-forgets-an-unconfirmed-revocation.md), for which there was no room.
- **Fix.** The worker writes eight spare files beforehand. If a new file fails, it overwrites and renames one of those.
- **Test.** `limits/a-restart-forgets-a-revocation-on-a-full-disk.py`.
- **Cost.** Eight small files. A ninth command, or one on a full disk that copies on write, may still be unsaved. A restart [then pauses the worker](a-restart-after-an-unsaved-revocation-runs-its-job.md).
