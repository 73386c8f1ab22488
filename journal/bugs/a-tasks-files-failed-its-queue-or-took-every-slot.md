# A task's files failed its queue, or took every slot

**Found by** four models that tested 0.6.0 in the field, as operators, through its connectors and in its runner.

| What happened | Cause |
|---|---|
| A share came just after the start, or a reload had a typo. Every job of the function failed. | The search's error lasted until a reload, and a shim made it a failure. |
| After a restore or a new token, every function failed. | Only settings that were read from the files were approved. |
| A hung share kept the worker from serving for 300 s. | One limit for all tasks, before the journal was opened. |
| A hung share took every slot, even after a cancel. | A shim read the files with no limit. |
| A sheet of two tasks with large `covers` stopped. | Shims hashed before their claim, and recalls outran them. |

**Fix.** [Approval is each task's own state](../approving-a-tasks-files.md), and an obstacle in the gate. Files are also opened before their times are read, so that NFS asks its server, which no test covers.

**Cost.** A job with `covers` costs a thread, and an open of each file. Large files that have just changed wait 2 s.

**Tests.** The stories in `testing/sim/src/story/scripted/settings.rs`, with `mutants/approvals.toml`, and these scripts: `field/a-function-that-was-not-found-once-fails-every-job`,
`connectors/a-restart-before-a-share-is-mounted-fails-a-functions-queue`, `operator/a-restored-worker-fails-its-queued-functions`, `field/one-tasks-covers-on-a-hung-share-keep-the-worker-from-starting`,
`field/covers-on-a-hung-share-take-every-slot-even-after-a-cancel` and `runner/a-sweep-of-two-tasks-with-large-covers-never-ends`.
