# Saved rows turned `unsaved` after `delete`

**Found by** a model that tested sheets and pipelines.

**How it showed.** Their folders were whole, but every later run of the sheet exited with 1.

**Cause.** A deleted result was not looked for in its folder.

**Fix.** It is compared with the folder, as an expired one is.

**Test.** `testing/regressions/client/saved-rows-turn-unsaved-after-delete.py`.
