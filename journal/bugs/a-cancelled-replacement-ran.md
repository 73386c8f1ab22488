# A replacement ran against its cancel

**Found by** a model that reviewed `--replace`. No release had it.

**How it showed.** A replacement was cancelled before its worker had accepted it, and its reagent ran all the same:

- It had expired, so the cancel was refused, and a repeat of its command made a new request.
- It was left, and another home left a cancel of its key.
- A former key had left its cancel, and the new key repeated the command.

**Cause.** The rules for these three cases all assumed that no request for a spent key can start a job.

**Fix.** Each of them now passes over the job that is to be replaced. The refused cancel stands until `--again`, the cancel by key waits for the
key's left requests, and the repeat is held.

The first fix missed a replacement that asks for the same work as the first job. The client found that job first, set it aside as an earlier
turn of the key, and looked no further. It now goes on to the refused cancels, of which it keeps the newest for each way of asking for the key.

**Tests.** `client/a-cancelled-replacement-runs`, the worker's stories in `sets.rs`, and the simulator's
`a_withdrawn_replacement_stands_beside_other_requests_for_the_same_work`.
