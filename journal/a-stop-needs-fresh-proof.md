# A stop needs fresh proof

**The problem.** People throw a worker's folder away once `worker stop --wait` exits with 0. That exit rested on what the worker
believed, which it passed to the command by deleting a file. Five regression scripts named `stop-wait-succeeds-…` each found another way
for that to be wrong, and four had each been patched. In the fifth, the only node lost its disk before the worker had dialled it
again, and no patch could help: the worker had no reason for doubt.

**The design.** `StopProof` counts nothing from before the order. Once no job runs or is being stored, the blob store forgets every
report and asks again. When a quorum has reported each blob, the journal commits one more entry. A change of members starts it over.
The worker gives the verdict as its answer to the command, just before it exits, so no saved note can go out of date.
`worker retire` takes the same proof, and also needs a recovery key on the mirrors and no kept output.

**Options.** None but the chosen one was built.

| Option | Why not |
|---|---|
| Keep the note, for a worker that was stopped earlier | A node's disk can go after the note is written. `retire-needs-fresh-proof.py` does that. |
| Have the command start a stopped worker, to get a proof | A start fences every other copy. Retiring the old machine after a move would stop the new one, and so would its shutdown. |
| Believe a silent holder, if another reports the blob | That takes silence for a copy, and the folder may be one of the last two. |
| Commit first, and count the blobs afterwards | Copying can take long, and the commit would then say little about a copy that took over meanwhile. |

**What it costs.** A stop that waits now exits with 1 if the worker was not running, or after 30 s of an outage, also when all was
stored. While a node is down, it sends that node's large results up the line again, for 30 s at most.

**What it gained.** `stop-wait-succeeds-before-the-worker-has-seen-an-empty-node.py` holds, through the commit.
`stop-wait-fails-while-one-node-is-down.py` holds because a failing holder is replaced during the recount: the script took 35 s and
failed, and now takes 6 s, in one run of each. The mutants `stop-without-a-commit` and `stop-trusts-old-reports` each remove one half.
