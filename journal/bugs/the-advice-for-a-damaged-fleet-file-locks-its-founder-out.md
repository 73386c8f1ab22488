# The advice for a damaged fleet's file locked its founder out

**Found by** a model that damaged files.

**How it showed.** She deleted the file as told, and had no invitation to join with.

**Cause.** The file holds her membership as well as her copy of the roster.

**Fix.** The error now advises a backup or another machine's copy, and never deleting it. Fetching the roster again unasked was
not built: a founder's home with no log passes for one of 0.4.0, and would begin a second log.

**Test.** `testing/regressions/stress/the-advice-for-a-damaged-fleet-file-locks-its-founder-out.py`.

**Cost.** A sole administrator with no copy of that file still cannot administer her fleet.
