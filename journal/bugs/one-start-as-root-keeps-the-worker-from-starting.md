# One start as root keeps a worker's service from starting (open)

**Found by** a model that tested faults in the field.

**How it shows.** After `sudo sealrun worker run`, the service exits with "Permission denied", and names no file.

**Cause.** `worker run` does not check who owns the folder, and root replaces files in it.

**Open.** No fix has been tried. `ensure_own` should guard that command too.

**Test.** `testing/regressions/field/one-start-as-root-keeps-the-worker-from-starting.py`, which is expected to fail.
