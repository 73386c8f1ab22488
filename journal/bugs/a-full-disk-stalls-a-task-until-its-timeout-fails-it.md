# A full disk stalled a task until its timeout failed it

**Found by** a model that tested the operator's tools.

**How it showed.** A reagent that only printed was killed for its `timeout` on a full disk.

**Cause.** The shim left the pipes unread, and let the time run on.

**Fix.** For a reagent, that time does not count.

**Cost.** A task that hangs meanwhile ends only by a cancel, or once there is room.

**Test.** `testing/regressions/runner/a-full-disk-stalls-a-task-until-its-timeout-fails-it.py`.
