# One start as root keeps a worker's service from starting

**Found by** a model that tested faults in the field.

**How it shows.** After `sudo sealrun worker run`, the service exits with "Permission denied", and names no file.

**Cause.** `worker run` does not check who owns the folder, and root replaces files in it.

**Fix.** `worker run` refuses to run as root if the worker's key belongs to another account. The folder's owner would not
do: a container's volume often has another.

**Cost.** Root must `chown` a worker that it means to take over.

**Test.** `testing/regressions/field/one-start-as-root-keeps-the-worker-from-starting.py`.
