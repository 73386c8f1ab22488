# Compaction stalled the journal after a node's restart

**Found by** a model that reviewed the fixes to the journal. No release had it.

**How it showed.** A worker on a 4 Mbit/s line kept 300 results of 90 kB. After two nodes were restarted, or with one
down, its next compaction sent 30 MB, and no job got a receipt for 47 s.

**Cause.** A mirror [must have the results](../pointers-and-copies.md) that an entry points at before it confirms it.
Compaction appended pointers to all of them at once. And a former witness was sent them although both holders were up.

**Fix.** Compaction awaits a commit for each 256 KiB that it points at. A member that refuses an entry for lack of results
becomes the witness, if the other two can commit.

**Wrong tries.** A limit on each step did nothing, since one entry had accepted most of the jobs. So the pause falls
within an entry. A time limit on the pause ran out when the clock jumped. So only a disk that is short of space ends it
early, since such a disk takes the carries only with their trim.

**Cost,** before [deposits were paced too](deposits-stalled-the-journal-after-a-compaction.md). Compaction takes a round trip for each 256 KiB of results. With a node down they are still sent, between other
commits. While any member is short of space, they are not paced.

**Tests.** `a_commit_waits_for_few_of_the_results_that_a_compaction_carries` in the simulator;
`a_former_witness_is_sent_no_carried_result…` in `crates/journal/tests/journal/pointers.rs`;
`testing/regressions/core/compaction-stalls-the-journal-after-a-node-restart.py`.
