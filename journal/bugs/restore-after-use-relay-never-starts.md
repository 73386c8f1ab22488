# A worker that is restored from before `--use-relay` does not start

- **Found by.** A model that tested the operator's tools.
- **How it showed.** A lab moved back to the relay's mirrors, switched its own off, and restored the worker from an earlier
  backup. The worker waited for the former mirrors, although all its members answered.
- **Cause.** `own_mirrors_agree` (`journal/src/election.rs`) drops the backup's list only if the later log's members are all
  the lab's own.
- **Fix.** Open: there was no time to try one. This is an untried lead:
  Also count a later log that the worker itself sealed, with the relay's mirrors as members.
- **Test.** `testing/regressions/operator/restore-after-use-relay-never-starts.py`, expected to fail.
