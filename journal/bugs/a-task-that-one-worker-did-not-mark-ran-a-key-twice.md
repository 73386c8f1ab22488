# A task that only some workers marked ran a key twice

- **Found by.** A model that read the known issues against the code.
- **How it showed.** Two workers of a fleet had one task, with `require_key` on only one, and a key ran on both. It also did if a restart added the
  setting while the coordinator was off.
- **Cause.** A worker asks the coordinator only for a task that it marks itself, and nobody compared the workers' tasks.
- **Fix.** [The coordinator compares them](../agreed-tasks.md), and keyed jobs of that task wait while they differ.
- **Tests.** `fleet/a-task-that-one-worker-does-not-mark-runs-a-key-twice.py`, `fleet/a-key-runs-again-after-a-start-has-added-require-key.py`, and
  the simulator's stories in `tasks.rs`.
- **Cost.** One worker that differs holds that task in the whole fleet, until it is put right, excused or removed.
