# One test of enough copies

Five places decided that there were enough copies: a survey's plan, the census, a former member's release, the worker's retiring of former
members, and the proof of a stop. Each counted something else, and models that tested the program lost confirmed data through each gap.

Now a mirror's survey is the one test for the all-clear, a drain and every deletion of a former member's data. It covers blobs, left items
and small results. A worker's order to retire is only a permission, which the mirror uses once its own survey has settled.

| Question | Options | Choice |
|---|---|---|
| How are small results counted? | The witness fetches them all, which takes half as much disk again. Or the mirrors compare what they lack. | They compare, result by result. By whole entries, one `lost` result would either stay short for good, or hide its neighbours. The comparison ends at once if a quorum lacks nothing, which is usual. |
| Must a newcomer have every result before the worker's handover? | That would block all repairs while the log has a `lost` result. | No, so handovers are unchanged. The former member keeps its copy, the all-clear waits, and the worker sends what no majority has. |
| How does a former member notice an input that came after its survey? | Compare its holdings before it drops them. Survey after every upload. Survey after an upload that was announced before the last survey. | The last. The first misses a sole member that stays as the set grows, and the second would seldom let a busy relay give the all-clear. |
| Is a blob with an old list of readers copied? | It may have been deleted, or be the last copy of a live result. | Yes. No reader is served it, so the wrong guess costs only room. |
| May a lab's mirrors copy left jobs from the relay's? | They cannot check an input's pieces. | No, so the move waits for those jobs. |
| Who reads the copies? | Every all-clear, which would take as long as a scrub. Or only a stop that gives up the worker's own copy. | The stop. Until then the worker's disk is a further copy. |

## The simulator's check

A first check wanted two mirrors to *serve* each result after an all-clear, and failed in 9 of 40 stories of an absent worker. In the two that
were traced, a member had heard nothing during a deletion and a revocation. Such a holder serves nobody, but a handover still takes its
results. So the check now looks for the result's bytes in the files of each disk, as they were at the all-clear. That does not rest on what
any mirror believes.
