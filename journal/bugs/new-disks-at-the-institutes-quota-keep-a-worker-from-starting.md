# At an institute's quota, new disks cost a worker its mirrors

- **Found by.** A model that tested the core. Releases 0.3.0 and 0.4.0 have it.
- **How it shows.** An institute is over `--storage` on two nodes. A disk is replaced while one of its workers is off, and another
  worker's results fill it. The first goes on with two mirrors, and every check says that the next disk can go. After that
  one it stays `starting`, and names silent mirrors, until the quota is raised.
- **Cause.** `Quotas::admit` refuses even a place of no bytes, and a worker takes no newcomer that is short of space.
- **Fix.** A mirror knows from [the census](../all-clear.md) which journals lack a member, and how large they are. It gives such a
  worker a place and that much room, whatever the quota. A new worker is in no census, and is refused as before. A journal with two mirrors
  now also withholds the all-clear.
- **Test.** `testing/regressions/core/new-disks-at-the-institutes-quota-keep-a-worker-from-starting.py`.
