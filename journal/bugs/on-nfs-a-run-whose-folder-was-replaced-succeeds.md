# On NFS, a run whose folder was replaced succeeded

**Found by** a model that tested sealrun on NFS and under quotas.

**How it showed.** A task removed `SEALRUN_OUT` with a file in it and made it again, and succeeded. One that remade it
empty was `interrupted`.

**Cause.** NFS answers ESTALE about a removed folder that is held open. The checks took that for "not replaced", and
could not see whether it had been used.

**Fix.** ESTALE counts as removed, for the slot's lock too. The shim notes each folder's identity when it opens it, and
at each look whether it is still unused.

**Cost.** On NFS, a first file that comes and goes with its folder between two looks is not noticed.

**Tests.** `testing/regressions/field/on-nfs-a-run-whose-folder-was-replaced-succeeds.py`.
