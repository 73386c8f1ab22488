# A sweep outlasts a bad machine

## The problem

A model tried a pool of 40 machines as a new user would. One member lacked a module and failed 909 of 1,000 jobs, since it was the quickest.
A second `batch --replace` did nothing, and three jobs on a dead member could be neither cancelled nor repeated.

## Setting a member aside

The hard part is to tell a broken machine from a bad sheet. Only the last option was built, and the others were rejected by working through examples.

| Count a member's failures while | Why not |
|---|---|
| Always | A bad sheet sets every member aside, and each then needs a trial job to return. With runs of an hour, that idles the lab for an hour. |
| Some other member's last run succeeded | With two members, one ordinary failure on the good one lets the broken one empty the queue. |
| Some other member has succeeded since | With long runs, the broken one empties the queue before the first success. |
| **Either holds, and the other has not failed five times itself** | Chosen. When neither holds, all counts begin again. |

A trial job goes out only when every other member is full. By time alone, a user who sends one job every ten minutes would lose each of them.

With ten members of four slots on one machine, runs of 0.2 s and one member that failed at once, 8 of 1,000 rows failed in each of three runs.
`--retry-failed` then made just those 8 jobs, and all succeeded. It was not tried on 40 machines again.

## Abandoning a job

`--abandon` is a third reach of a set of cancels. So it is saved in the home, can be left, and outlasts a restart of the pool, with no new record.

The member must learn of it when it returns, which may be after the pool has dropped the job.

| Option | Why not |
|---|---|
| The pool keeps each abandoned child until its member confirms the cancel | It needs a record that compaction carries for ever, and the member still must not start before it has heard. |
| The member waits for a poll before each start | A frozen member wakes to old polls. And while the pool's host is off, the waiting child blocks its user's own jobs behind it. |
| **The member asks about each child every few seconds, and hands back one that it has not heard about for 10 s** | Chosen. The pool needs no state, and nothing waits. |

The lease first ran from the offer under which the child was made. A scripted story then failed: a pool with a gap sent a child two minutes late,
the member handed it back, and the job ended `interrupted` where it had succeeded. The lease now runs from each sending.

It costs something. While a pool's host is off, its members finish what runs, but no longer start what they held. In return, a cancel that was left
for that host is too late only for 10 s.

## Retrying failures

A row with a key needed nothing new on the worker. The client finds each key's job first, and then names it as `--replace=JOB` does.
All rows are chosen before any is sent, so that a key which appears twice in a sheet cannot retry the command's own job.

A row without a key could have used the rule of `--again`, which follows a job within one sheet. But a second machine with an edited sheet would then
make a second job, and would get a conflict where it should get the first one's. So a retry has a rule of its own, which follows the failed job in any sheet.

A step without a key gets a new intent whenever its source is replaced, so the home's record of the row can name an old job. For such rows the worker's word goes first.

## A shared input

A member fetched a job's large inputs for each job, unless two overlapped. The last job that ran with a copy now gives it back ten minutes late.
That helps only where all of a job's files are the same, since a copy is one file for all its segments. Sharing single segments needs a copy for each, and was not built.
