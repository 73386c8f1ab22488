# A snapshot can pass for a power cut, or for nothing at all

**Found by** the model that fixed [rolled-back mirrors](a-rolled-back-mirror-voted.md), and reproduced on real processes
by another.

**How it shows.** A key ran twice after a worker and its only mirror went back to snapshots and rebooted; after a node
went back with its memory while another was down; and when a cut-off original met a restored, rebooted mirror. With the
worker off and another node down, such a mirror also served a revoked user.

**Cause.** Only [a memo in memory](../snapshots.md) shows that a disk went back. A reboot blanks it, and a snapshot with
memory takes it along. A running worker and a read both count a mirror that has no memo.

**Fixed** for [the cut-off original](a-cut-off-original-runs-its-copys-job-again.md).

**Fixed** for the revoked user. A rebooted mirror's word on a policy counts only once a check has heard every other member.
It makes those checks unasked, so results wait only if a node has been down since the mirror's process started, and the worker
has been off since the reboot. See `a_rebooted_member_has_no_vote…` and
`testing/regressions/core/restored-rebooted-mirror-serves-a-revoked-user.py`.

**Fixed** for the node with its memory, since [a fleet's keys](../coordinator.md) no longer rest on the nodes' votes. See
`testing/regressions/fleet/node-restored-with-its-memory-lets-a-key-run-twice.py`.

**The first cannot be told from an ordinary fault.**

- *A worker and its only mirror.* In one world both machines lose power at time T. In the other they run a key after T, and
  then go back to snapshots from T. Every disk and memory is the same in both, and the user's second machine knows nothing.
  A worker that waits in the second waits after every power cut, where its queue is promised to run. An owner who is asked
  each time would learn to say yes. A reviewer upheld this for disks. A hypervisor's generation ID could show a restored VM.
  The manual states this as a limit. `core/worker-and-its-only-mirror-restored-and-rebooted-run-a-job-twice.py` pins its edge: either
  machine is a witness if it stays on.
