# A kill of a worker and all its shims interrupted jobs that never ran

**Found by** a model that traced the flood's interrupted jobs.

**How it showed.** Short jobs whose starts were committed ahead ended `interrupted`, although no shim had claimed them.

**Cause.** The table of claims was a memfd, which died with its last process.

**Fix.** It is a System V segment, which a memo names. If no process has it open, the next runner seals it and writes the handover that a shim would
have, so no rule of adoption changes. A missing table still means `interrupted`. A file in `/dev/shm` was rejected: with Landlock alone, hiding it
from tasks would keep them from making their own files there. A note on disk would run jobs twice after a restore.

**Cost.** A killed worker that never starts again leaves its segment until a reboot. Where none can be made, the memfd stays. A power cut is not mended,
so the lab's kill removes the table too.

**Test.** `testing/regressions/runner/a-kill-of-a-worker-and-its-shims-interrupts-jobs-that-never-ran.py`.
