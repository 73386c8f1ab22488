# A result's empty folder changed its input

**Found by** a model that reviewed an earlier fix.

**How it showed.** `--out .` made an empty folder inside an input. The same command was then a conflict, or without a key ran again.

**Cause.** [The check](a-result-that-is-saved-beside-its-input-changes-it.md) went by the list that users are shown, which has no folders.

**Fix.** It goes by all the archive's entries.

**Cost.** None.

**Test.** `testing/regressions/client/a-results-empty-folder-changes-its-input.py`.
