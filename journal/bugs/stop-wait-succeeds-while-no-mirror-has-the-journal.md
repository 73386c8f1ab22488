# `worker stop --wait` succeeded while no mirror had the journal

- **Found by.** A model that reviewed the fixes to the worker.
- **How it showed.** The only node's disk was replaced, and the worker was still copying its journal to the new mirror. The stop
  exited with 0. The folder was given up, and with it 100 small results, the spent keys and the worker's identity.
- **Cause.** The stop asked only whether blobs lacked their quorum. Small results are in the journal.
- **Fix.** It also waits while the journal has lost the quorum of its members, and fails if it ends so. The copy
  [counts as progress](stop-wait-gives-up-while-the-journal-is-refilled.md).
- **Tried.** Counting only members that are known to be lost. On a slow line the link drops, and they then seem only unreachable.
  So during a change of members, an unreachable one counts as lost.
- **Cost.** Such a stop lasts as long as the copy, or 30 s if no new mirror takes it.
- **And again.** A silent member is not lost, so a stop before the worker had learnt of the new disk still succeeded. Every such stop
  now needs [fresh proof](../a-stop-needs-fresh-proof.md).
- **Tests.** In `testing/regressions/operator/`: `stop-wait-succeeds-while-no-mirror-has-the-journal.py` and
  `stop-wait-succeeds-before-the-worker-has-seen-an-empty-node.py`.
