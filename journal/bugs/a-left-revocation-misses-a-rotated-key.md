# A left revocation missed a rotated key

**Found by** a model that tested access.

**How it showed.** Ada ran `rotate-key`, and was revoked while the coordinator was off. The mirrors went on serving her.

**Cause.** The bulletin listed the keys that its author knew, and the policy had only the new one.

**Fix.** The policy also gives the first key of a reader's entry, and a mirror looks for both (`Aliases`).

**Test.** `testing/regressions/access/a-left-revocation-misses-a-rotated-key.py`.

**Cost.** 9 bytes of policy for each reader who has changed keys. The mirrors can link those keys.
