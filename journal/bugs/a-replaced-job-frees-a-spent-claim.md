# A replaced job freed the claim that its replacement had spent

**Found by** reading, and then shown in the simulator.

**How it showed.** A worker went back with its mirrors to before a replacement that had run, and the reagent started twice in the fleet.

**Cause.** The coordinator dropped a spent claim for any job that had ended unstarted, which was sound while a key had one job.
The worker repeated the old job's free, or uploaded its key as unstarted. If that job was back in the queue, it spent the key again.

**Fix.** A batch names the job that it speaks for, and the jobs that were replaced. The coordinator keeps those as claims of their own,
so its records, compaction and moves are unchanged. Storing the spender's ID with each claim would have cost memory for every key.

**Cost.** One claim for each replacement, and 27 bytes in a call for each spend or free.

**Tests.** `testing/sim/src/story/fleet/keys/scripted/replaced.rs`.
