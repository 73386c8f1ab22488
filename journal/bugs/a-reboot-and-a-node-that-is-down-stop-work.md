# A reboot and a node that is down stop work

**A stated limit.** **Found by** a model that reviewed the fixes to the journal. 0.3.0 did not have it.

**How it shows.** One of three nodes is down, and another reboots. Reagents then wait. A revocation works.
That lasts until that node returns or is forgotten, or the host vouches. Nothing is lost or run twice.

**Cause.** It is the price of [doubting a rebooted disk](../snapshots.md), which ended two ways to run a job twice.

**Done.** The hosting guide, `relay status` and a fleet command's error state the cost, and the first two the way out.
`relay vouch` takes the host's word that a disk was not restored. One record ends the doubt of every log that is only
unproven, and gives the registers their vote back. A running worker had also to be told, since it keeps its own note of the
reboot, and would start no reagent until it had heard the node that is down.
A worker that was off during any reboot also needed all its mirrors at its next start, however much later. A
[handover to the same set](../mirrors-act-alone.md) has ended that.

**Not built.**
- A worker whose own memo is current could skip the wait. But one that was switched off has no memo, and a memo does
  not show that no copy of the worker has run.
- A rebooted mirror could compare each worker's ballot and position with its peers', and drop the doubt where it is not
  behind.
- A node that stops in order could leave its position in a peer's memory. That [was built later](../marks.md).

**Why they were left.** The fleet's case is the same to every party as a worker and a mirror that were restored to before a start which only the dead node
has, so going on in one runs a key twice in the other. Comparing positions has a hole too: an entry that the mirror confirmed
and forgot can reach a peer after the comparison, and its leader then counts both.

**Tests.** `testing/regressions/fleet/a-reboot-while-one-node-is-down-stops-fleets-and-revocations.py` demands that the
revocation works, and that the reagent waits and then runs once after the vouch.
`fleet/the-host-cannot-vouch-for-a-rebooted-node.py` and `core/one-node-down-and-a-past-reboot-keep-a-worker-from-starting.py` hold.
