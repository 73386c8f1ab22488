# A restore that left out the tripwire gave `succeeded` with older bytes (narrowed)

- **Found by.** It was a known gap, and a model that checked the promises reproduced it.
- **How it showed.** `rsync -a --exclude='*.tripwire'` put `jobs/` back under a task, whose result then lacked a line.
- **Cause.** Only that one file showed a restore.
- **Fix.** The times of the slot's and the job's folders [show it too](../vouching-for-output.md#a-fourth-attempt). A
  restore of single files, or from a snapshot under a second old, can still go unnoticed.
- **Cost.** A few system calls for each job and each second. A running job's folder is dated 1981.
- **Tests.** `a_restore_that_leaves_the_tripwire_out_is_noticed` in `crates/runner/tests/processes`,
  `testing/regressions/promises/restore-without-the-tripwire-succeeds-with-older-bytes.py`.
