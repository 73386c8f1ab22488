# A crash while a reagent's output was hashed made it `interrupted`

**Found by** a model that listed the known bugs.

**How it showed.** A worker and its shims were killed after a task's exit. The output was whole, and the job was `interrupted`.

**Cause.** A shim wrote down an exit only once its worker was gone.

**Fix.** For a job with a folder that has `require_key` or ran for 5 s, the shim syncs that and writes its handover before it reports. The file goes with the folder.

**Cost.** One more synced file for each such job. At first only reagents had it. Shorter jobs still end `interrupted` with their output.

**Test.** `testing/regressions/runner/a-crash-while-output-is-hashed-interrupts-a-finished-run.py`.
