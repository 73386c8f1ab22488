# A mirror that missed a rotation

The denylists described here were replaced by [one policy](one-policy.md).

**Problem.** A worker withdraws a replaced identity's deposits in its log, and names a new reader for each large result. A mirror that
is away gets neither until the worker reaches it. With one of three nodes stopped during `rotate-key`, and started again after the worker
was switched off, the old identity could collect both a small and a 300 KB result from it, as the test below shows when the new checks are
taken out. A mirror that is away for five minutes is replaced
and gets no more entries at all.

The manual said that `rotate-key` names such a mirror. It did not: the client only logged it, and the command has no log. The worker also
left out mirrors that held only deposits.

| Option | Closes | Against |
|---|---|---|
| Send the changes ahead of a returning mirror's backlog | The time that the backlog takes | Nothing changes while the worker is off, which is when mirrors matter |
| A returning mirror serves nothing until its worker has spoken | All of it | Restarting the relay would end collection from every worker that is off |
| Each read is checked with a second mirror | Partitions too | A round trip between nodes for every search and download, and a timeout while one is frozen |
| A peer says only that its log is longer | Deposits | Readers of large results are not in the log, and one lying mirror could silence the others |
| **The worker signs a list of replaced identities, and mirrors pass it on** | Deposits, large results and former members | A new message and record, and a wait when a mirror connects |

Only the last was built, and it includes the first. The list is still the worker's word alone, so a mirror decides nothing.

- It is sent only after the change is committed. An uncommitted list could spread, and shut out an identity that a recovery leaves in place.
- It is on two of a worker's three mirrors before the command answers, so a returning mirror need not wait for the last of its peers.
- Mirrors poll with a cursor. Pushing needs acknowledgements for each list and peer, and asking by worker sends every address to every peer.
- A mirror with no peer in reach serves after 5 s. Waiting for good would make results unavailable from the one node that is left.

The test on real processes fails if either check is taken out, the one for deposits or the one for large results. At first it passed
without the check for deposits. It caught that once the test restarted all the nodes, which drops what the relay holds for an absent
mirror, and asked later.

**Not covered.** A mirror that reaches neither the worker nor a peer, the 10 s until the next poll after a partition, and a lab's own
mirrors, which the relay does not list.
