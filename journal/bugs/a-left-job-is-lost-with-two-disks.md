# A left job vanishes after two of three disks are lost

**Found by** the models that fixed left jobs.

**How it showed.** A job is left for a worker that is off. Two nodes lose their disks, and the third still has the request. The
worker began a new epoch, and dropped the request. Once it was off again, `status` went on calling the job left.

**Why it cannot start.** In another world a copy of the worker, or this one before its disk was restored, ran the request on just the two lost
mirrors. The worker and the third mirror hold the same bytes in both. To run it in the first is to run it twice in the second.
The request survives, but the proof that it has not run does not. Only a change of members between the two losses can keep that.

**Fix.** The worker records its `unknown`, and deposits that on the mirrors, as it does a refusal. So the user gets a signed answer
whether or not the worker is on. A refusal's deposit waited for a timer, which even `stop --wait` did not await. It now follows the commit.

To accept the job and hold it for `resume` was rejected. The worker may already have told a sent copy of it that it will not start,
and that answer needs no record.

**An attempt to refute this.** The first script demanded a start. A model that had not written the argument looked for anything that tells the two
worlds apart, by reasoning alone. It found nothing, and deleted that script.

| Evidence | Why it proves nothing |
|---|---|
| The worker stopped cleanly, and its memo and boot match its disk. | That rules out a restore, but not a copy on another machine, or `worker recover`. |
| The third mirror has seen no later term. | The other two are a quorum without it. |
| The nodes saw no login, and no cut between them. | That is the relay's word, and silence. |
| The user's home has no receipt. | A left job runs while its user is away. |
| A left job could start only once all three mirrors have its record. | The survivor's word would then count, but one node that is down would hold up every left job. |

**Tests.** `a_request_that_was_left_in_a_lost_epoch_gets_a_signed_answer` in the simulator, and
`testing/regressions/connectors/left-job-gets-no-answer-after-two-disks.py`.
