# A missing key that was saved as `null` ran its reagent twice

**Found by** a model that tested sheets and pipelines.

**How it showed.** The reagent ran under that word, and again once its barcode was filled in.

**Cause.** Words for an empty cell were known in only one letter case each.

**Fix.** They are known in any case, with `\N`, `undefined` and any cell that has no letter or digit. A key like that which has
run still leads to its job.

**Test.** `testing/regressions/client/a-missing-key-saved-as-null-runs-its-reagent-twice.py`.
