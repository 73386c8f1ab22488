# One gate before every start

Ten bugs had one shape: something was checked when a job left the queue, and time passed before it ran. Now every job
takes a slot, passes one gate, and is launched by its commit, and each step asks afresh.

**Order.** Not giving a user a second slot while their first job is unpacked would be simpler, but a sweep with inputs
would then unpack one job at a time. So later jobs are unpacked too, and wait at the gate. A job goes back to the queue
if an earlier one of its user has gone back since it left. Giving way to any earlier job in the queue could go round for
ever behind one that lacks room.

**The recheck.** A message from `fleet free` to the holder can be lost, so the holder asks. It does so at the gate. In
the queue, the user's later jobs of other tasks would overtake it. After the commit, a power cut during an outage would
spend its key. It gives the slot back after 5 s without an answer. A job that has just won its claim is rechecked too,
which costs two round trips and saves a special case.

**What remains.** A machine that freezes between the launch and the spawn still spawns when it thaws. And a rival that
has lost a race and not yet withdrawn its take makes the winner's job fail unstarted, which wastes no reagent.
