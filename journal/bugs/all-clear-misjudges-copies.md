# The all-clear misjudges four kinds of copy

**Found by** a model that read the census and then played the host. No release has the census.

**How it shows.** With the worker off, the first two let the only copy's disk go. The others withhold the all-clear for nothing.

| Case | Cause | Fix |
|---|---|---|
| A mirror has found a result damaged. | Its surveyor heard of that only at the hourly round. | A blob that loses pieces starts a round, and is scrubbed at once. |
| A holder is rolled back and rebooted. | The witness's level log counted, although it has no small results. | The witness requires both others to reach the last entry that was withheld from it. |
| A holder was away for a `delete`. | It found its copy the only one, and nobody would take another. | A round asks for tombstones, and discounts what a quorum has deleted. |
| A node was away for a move to the lab's own mirrors. | Retired mirrors said that they held nothing. | They say that the journal has moved. |

The round alone did not mend the first case: it repaired just the pieces that the download had read, and the rest were rotten too.
In the third, a mirror that is behind could instead have left all judging to the others. But they would not hear of damage that only it has found.

**Tests.** `testing/regressions/relay/all-clear-misjudges-copies.py`, three stories in the simulator's `story/scripted/repairs.rs`, and
`census/tests.rs`.
