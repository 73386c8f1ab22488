# A restore of a worker and its only node signed a success of zeros

- **Found by.** A model that tested the runner.
- **How it showed.** Both were restored during an upload. The job succeeded with 20 MB of zeros.
- **Cause.** Holes keep a file's length, and here the second of its time, so the shim's fingerprint still matched. Only
  the worker's folder knew of them.
- **Fix.** With room there are no holes. Before the first, a mark is synced in the job's folder. It changes the
  fingerprint, and a survey of a marked folder leaves out, names and keeps each file with a block of zeros. See [holes
  after a quorum](../holes-after-a-quorum.md).
- **Cost.** On a tight disk, a sync of the mark before each release. What only the restored node had is still lost
  there, and the outcome says so.
- **Tests.** `testing/regressions/runner/a-restore-of-a-worker-and-its-node-signs-a-success-of-zeros.py`, and
  `a_file_whose_holes_cannot_be_filled_is_named_and_not_delivered`.
