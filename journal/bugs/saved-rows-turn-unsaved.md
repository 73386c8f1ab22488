# Rows whose files were all in place turned `unsaved` after retention

**Found by** a model that tested the client.

**How it showed.** A sheet was run again into its folder a week later, and exited with 1 for good.

**Cause.** A download began by asking for the listing, and never looked at the folder.

**Fix.** When a result is gone, the folder is checked against the signed hashes, with the listing that the home kept.

**Cost.** The files are read again. A home that never fetched the result still gives `expired`.

**Tests.** `testing/regressions/client/saved-rows-turn-unsaved-after-a-week.py`.
