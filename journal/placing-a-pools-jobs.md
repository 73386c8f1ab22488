# Placing a pool's jobs

## The problem
A pool judged a member only by the children that it had sent there. A model that used pools as a lab would found two faults, and reading the code found a third:

- A job waited behind a member's other work, such as a job that named that machine, while another member was idle.
- A sheet's first rows ended at once, so its members held many rows ahead. The later rows were slow, and an urgent job waited for all of those.
- A job whose inputs did not fit a member's disk waited there for good, whatever room the other members had.

None gave a wrong answer. Each fix only chooses a member, or asks for a child back. The job still moves only once its member has
[vouched](moving-a-job-after-a-gap.md) that it never started.

## Options
Only the chosen ones were built, and none was timed.

| For | Option | Outcome |
|---|---|---|
| Other work | A member offers only the slots that other work leaves | A member with steady work of its own would get no child, since only a child in its queue gets a turn there. |
| | **It offers all, and says how many others have** | Such a member goes last, and a child that waits there moves to an idle one. |
| Disks | The pool compares a job's inputs with each member's free room | That misses sources and results, whose sizes only the member learns. And room that is promised to the child itself would look like a lack. |
| | The member names the children that lack room | A job that fits nowhere would go from member to member, and never say why. |
| | **Both, and the member says how much each child needs** | A child moves only to a member that has that much. |
| Urgent jobs | Send one to a member that is full, whose own queue puts it first | It would wait for that member's running job, however long, while the others start normal ones. |
| | Ask for the rows back that it outranks | The pool's stale estimate would send them out again, and the urgent job to any member. |
| | **Mend the estimate, and ask for all back that is beyond it** | The pool's own queue then orders them, so another user's job gets its turn too. |

The estimate is an average of past runs, which stands still while a slow job runs. So it no longer counts once no run has ended on that member for a second, plus twice its delay.
A sweep by one user at one priority is never recalled for this, since its order would not change. With two users, a member whose jobs take over a second can lose the one job that it held ahead, and so idle for one delay.

The first version gave a member one row ahead again as soon as a slow row had ended. Another user's job got that place, was asked back, and so lost its turn, round after round:
13 rows passed it in the story, which allows 2. So a member whose surplus was asked back now gets nothing ahead until a run ends there promptly.

The stories pass even if a stall does not end the estimate, probably because that wavers enough to leave some surplus by chance. So only a unit test holds that rule.

## What is left
- A job of any priority that waits behind a member's other work moves only when another member has a free slot. In a long sweep that is at its end.
- Members keep a job's inputs only while an unfinished job there has the very same inputs. They borrow them as one file, named by all of the inputs together, so
  a model that comes with a different tile each time is fetched each time. A cache needs loans by segment, and must obey `delete`, revocations and the worker's account of room.
  The simulator cannot yet give a member a tree as input, so it could check none of that.
