# After a restart, a step waited for the room that its own input took

**Found by** a model that tested the core.

**How it showed.** On a disk of 200 MiB, a queued step had fetched 70 MiB. After a restart it never ran, on an idle worker.

**Cause.** The pieces outlast a restart, but the worker asked for their room again before it looked for them.

**Fix.** A step that lacks room asks the blob store which pieces are there, and needs room only for the rest. Deleting them
instead would have repeated a large download after each restart on a tight disk.

**Test.** `testing/regressions/results/fetched-step-waits-for-good-after-a-restart.py`.
