# Events, and a home over HTTP

**Problem.** A LIMS in Java or Node needed a process for each open job, or had to list all jobs and compare. [The manual](../docs/service.md) says what was built.

## Where a cursor comes from

| Option | Verdict |
|---|---|
| A place in the outbox | The outbox has a file for each writer, is rewritten, and is merged between machines. It has no one order. |
| A time | A home can learn today of a job that ended last week, and clocks step. Events would be missed. |
| The set of all jobs and states that the reader has seen | It needs no file, but grows without end. |
| **A log of its own, made by comparing the home with it** | Built. The home never forgets a job, so a follower that was off loses only the states on the way. No other command pays for it. |

Each line has a check that covers all earlier ones, and a cursor repeats that check. So a log that was lost, cut short or replaced refuses an old cursor, and cannot skip events
in silence. A damaged log is cut there, and the comparison tells of those jobs again.

The log holds no output. It would otherwise keep a result that its user had deleted.

## What a follower may do

The client's stream of changes sends a pending request, as `wait` does. A follower that did so would start an instrument that somebody had given up on, so events only observe.
For the same reason a restarted server does not resume its pending requests. The caller's repeat does.

## What is left

- The first look, and one in each hour, lists the whole home. That takes as much time and memory as `jobs --all`.
- Shared jobs are found by listing each worker's, every few seconds. A worker that pushed them would be cheaper.
- Inputs cannot be uploaded over HTTP, and Python has no twin of `events`.
