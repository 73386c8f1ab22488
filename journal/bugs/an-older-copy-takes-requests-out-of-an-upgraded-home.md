# An older copy takes requests out of an upgraded home

Found by a model that tested upgrades.

**How it shows.** After the upgrade, `rsync -a` or `cp -a` from an older copy shortens a segment of the earlier release. Nothing notices, and a reagent runs on a second worker.

**Cause.** Those segments keep their bare names, so a tool overwrites them, and manifests note no length for them.

**Fix.** A home now [asks its other workers](../asking-other-workers.md) before it sends a reagent's key.

**Considered, and not built.** Each segment could be saved under a name with its content, as `spares::adopt` does. Noting its length
is not enough by itself, since abridging rightly shortens it.

**Test.** `testing/regressions/client/an-older-copy-takes-requests-out-of-an-upgraded-home.py`.
