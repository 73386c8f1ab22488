# A restart forgot the cancel of a left job while the coordinator was off

- **Found by.** A model that tested left jobs.
- **How it showed.** `cancel --leave` exited with 14 while the worker waited for its coordinator. After a restart, the reagent ran.
- **Cause.** A client left a cancel only for a worker that was off. This one answered "not now", and kept the cancel in memory.
- **Fix.** A cancel that gets "not now" is left too, unless its key has no grant. The first version lacked that
  exception, and the outside scene `revocation` caught a replaced key holding its heir's job.
- **Test.** `fleet/a-restart-forgets-the-cancel-of-a-left-job-while-the-coordinator-is-off.py`.
- **Cost.** Such a command can exit with 14 where a busy worker would soon have answered.
