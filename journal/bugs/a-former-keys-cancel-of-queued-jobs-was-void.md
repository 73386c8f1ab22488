# A former key's cancel of queued jobs was void

**Found by** a model that merged sets of cancels with later fixes. No release had it.

**How it showed.** A second machine, whose key had been rotated, ran `cancel A B --queued --leave`. It said that the cancels were left, and the
reagents then ran.

**Cause.** For an accepted job, the set was all that was left. A worker ignores a set from a key without a grant, and only a single cancel
had the rule that holds the job instead.

**Fix.** Every member is left as a cancel of its own too, so it meets each rule that a single cancel does. The set only makes them count at once.
Passing a set's members to that one rule would have mended this case, and left the next rule to be forgotten.

**Tests.** `access/a-former-keys-cancel-of-queued-jobs-is-void`, and the worker's stories in `sets.rs`. `CANCELS=queued` runs any script's cancels this way.
