# A key with many zeros ran again after its task had gained `require_key`

**Found by** the model that gave such keys a bare form in a fleet.

**How it showed.** `A00001-000002` ran while its task lacked `require_key`. The owner added that, and `A1-2` then ran, on the same worker or on
another of its fleet.

**Cause.** A key was filed under its bare form only if its task had `require_key` when the job was accepted.

**Fix.** Every such key is filed, and counts once its task has the setting. That takes 56 bytes of memory for each. A key whose job an earlier release
has already dropped is only a hash, and cannot be filed.

**Tests.** `testing/regressions/core/a-key-with-many-zeros-runs-again-after-its-task-gains-require-key.py`, and the story
`a_padded_key_counts_once_its_task_has_gained_require_key`.
