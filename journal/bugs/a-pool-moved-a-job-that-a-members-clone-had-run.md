# A pool moved a job that a member's clone had run

- **Found by.** A model that read the pools' code against the rules for gaps. No release had pools.
- **How it showed.** In the simulator, a member was frozen with a job in its queue, and its clone ran the job. The mirrors that knew of that were restored
  or silent. The original said that the job never started, and the pool ran it on another member.
- **Cause.** "Never started" did not pass the checks that a start does. Nor did a child that a pool repeated after its own gap.
- **Fix.** [The member vouches for that statement after its commit](../moving-a-job-after-a-gap.md), and each repeat passes the pool's gate.
- **Tests.** The simulator's stories in `pools/scripted/gaps.rs`, and `pool/two-copies-of-a-member-run-a-keyed-job-twice.py`.
- **Cost.** Moving a job takes one more round trip.
