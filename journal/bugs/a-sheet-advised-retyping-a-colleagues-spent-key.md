# A sheet advised retyping a key that a colleague had spent

**Found by** a model that reviewed the refusals of [`NA`](a-missing-key-became-the-key-na.md) and
[formulas](a-key-guarded-as-a-formula-ran-twice.md) as keys, which caused it.

**How it showed.** Alice's reagent had run under `="0040117"`. Bob's sheet was refused with the advice to write the bare value. He did,
and the reagent ran again.

**Cause.** `batch` asks whether a doubtful key is spent, and took every unforeseen error for "no", even the one that names its holder.

**Fix.** Only "no such key" leads to that advice. A colleague's key gets its `conflict`, and any other error says not to change the key
yet. One that was spent on another worker of a fleet is [still open](a-retyped-key-of-an-earlier-release-runs-again.md).

**Test.** `testing/regressions/client/refusal-of-a-colleagues-spent-key-leads-to-a-second-run.py`.
