# A worker that is restored from before `--use-relay` does not start

- **Found by.** A model that tested the operator's tools.
- **How it showed.** A lab moved back to the relay's mirrors, switched its own off, and restored the worker from an earlier
  backup. The worker waited for the former mirrors, although all its members answered.
- **Cause.** `own_mirrors_agree` (`journal/src/election.rs`) drops the backup's list only if the later log's members are all
  the lab's own.
- **Fix.** It is also dropped if the listed mirrors were the members of the backup's own log, since a later log has then
  left them on the lab's order. `marks` keeps those members from before the copy, since a worker that was killed between
  the copy and its first commit still waited.
- **Cost.** Such a backup takes the relay's word on which log is the latest, as one from after the move does.
- **Test.** `testing/regressions/operator/restore-after-use-relay-never-starts.py`.
