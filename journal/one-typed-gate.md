# One typed gate

**The problem.** Four lists said why a job waits: one for a slot, one for the record of a start, one for the launch, and one for `status`.
They had drifted. A job that waited for a quorum, or on a worker that was stopping, showed no reason. Reasons were strings, and code searched
them for "the worker's disk" to decide whether to delete parked uploads. An error that happened to hold those words could decide that too.

**The design.** `Gate::obstacle` reads the worker and returns an `Obstacle` for any stage. `starting.rs` matches on it to end, suspend,
requeue or hold the job, and `status` prints it. Its strings are only for people. The client and the command line got types in the three
places where they read words.

**Options.** Neither was built.

- Asking `obstacle` for each queued job would repeat the worker's and the task's checks for every user. `next_for_slot` asks the same
  parts, and the worker's only once.
- The gate could measure room itself. But finding room also promises it, and `status` must change nothing. So the search notes a typed
  shortage for the task, and the gate reads that.

**What is left.** Outcomes that 0.2.0 stored have only a note where later ones have fields, so their upgrade still reads that note.
