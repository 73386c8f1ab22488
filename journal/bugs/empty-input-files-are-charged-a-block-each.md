# Empty input files were charged a block each

- **Found by.** A model that reviewed the fixes to the runner.
- **How it showed.** 30,000 empty files were said to need 117 MiB of a disk of 100 MiB. The job waited for good, and its
  task's next job behind it. No release had this.
- **Cause.** Every entry counted as at least 4 KiB, and no need was too large to wait for.
- **Fix.** An empty file counts as 512 bytes. A job whose inputs pass the whole disk's size fails without starting. With
  `require_key` it waits and says why, so that its key is not spent.
- **Cost.** None.
- **Tests.** The story `inputs_whose_blocks_pass_the_disks_size_fail_their_job`, and
  `testing/regressions/results/empty-input-files-are-charged-a-block-each.py`.
