# At an institute's quota, new disks cost a worker its mirrors (open)

- **Found by.** A model that tested the core. Release 0.3.0 has it too.
- **How it shows.** An institute is over `--storage` on two nodes. A disk is replaced while one of its workers is off, and another
  worker's results fill it. The first goes on with two mirrors, and every check says that the next disk can go. After that
  one it stays `starting`, and names silent mirrors, until the quota is raised. Its queue then runs.
- **Cause,** read and not traced. `Quotas::admit` refuses even a place of no bytes, and `placement` takes no newcomer that is short of
  space. So the set shrinks, and nothing compares it with three.
- **Open. No fix was tried,** for lack of time. A new mirror would have to take the journal of a worker that has a place elsewhere in the
  cluster, beyond the quota, and the worker would have to accept such a mirror.
- **Test.** `testing/regressions/core/new-disks-at-the-institutes-quota-keep-a-worker-from-starting.py`, which is expected to fail.
