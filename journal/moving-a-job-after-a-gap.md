# When a pool may move a job

## The problem
A pool gives a job to a second member once the first has signed that it never started. For a user, such a statement is only news. For a pool it is
a start, and nobody looks first. But it passed none of the checks that a start does, so
[a job that a member's clone had run was run again](bugs/a-pool-moved-a-job-that-a-members-clone-had-run.md).

Checking as the statement is recorded is not enough. A frozen member records it before it has heard any mirror, and the replies that commit it are the
first to tell of a reboot or a gap. A start meets the same problem, and so passes the gate again after its commit.

## Options
Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| The member withholds the statement while it is in doubt. | Statements leave by three paths, and a refusal's record does not hold its child's epoch. A path that was missed would fail unsafely. |
| The pool compares the child with the member's next offer. | That offer may come from another copy of the member than the statement did. |
| A member in doubt gives no child back. | That does not cover a cancel by its owner, a revocation or a start that fails, which say "never started" too. |
| **The pool asks again, and the member vouches for the committed statement.** | Chosen. One function decides, and silence leaves the job where it is. A move costs one more round trip. |

After a grave gap the member never vouches for an earlier child, even once its owner has resumed it. The owner is asked to cancel the jobs that have run,
and cannot see or cancel one that has ended.

Such a child can still start where it is, but can no longer move. So a member keeps it when it stops, and the pool does not ask for it merely because
another member is idle. Otherwise a rebuilt relay would interrupt the jobs that wait on members.

## The pool's own doubts
A pool repeats a child until its member answers, also after a restart. It cannot tell a repeat from a first send, so every repeat passes the gate of a
launch. A job that is held there only asks the member what became of it.

## What is left
- A pool that is paused, or whose user loses a grant, still asks for every waiting child back. One from before a grave gap then ends as `interrupted`.
- A gap that only a reboot and a silent mirror make does not rename the epoch. If a member ends a keyed child just before it finds such a gap, and the pool
  first asks after the owner's word, the job moves. We know of this only by reading.
- After a grave gap, a pool no longer reviews the large results of earlier children, so their members keep them.
