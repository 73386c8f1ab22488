# Worker time under wrong clocks

A request's deadline is in *worker time*, which a client learns from the worker's card and then ages by its own clock. So worker time must keep
pace with true time for weeks. If it falls behind, an expired request runs. If it gets ahead, a home with an older card has its left jobs and cancels
refused. It can never go back, since the floor that stops replays is in it.

## The problem

Up to 0.5.0, every step ahead of the wall clock entered worker time at once, and for good. A step that proved wrong was journalled as a *skip*, and
forgiven for each request that seemed to be dated before it. Models that tested clocks found hole after hole in that, and each was patched. Three could not be:

- [Weeks after a jump](bugs/a-forgiven-clock-jump-voids-left-jobs-and-cancels-weeks-later.md), a deadline from an older card looked like an expired one from a newer card.
- [The floor](bugs/a-left-reagent-is-unknown-two-weeks-after-a-forgiven-clock-jump.md) rose above such deadlines.
- [A jump that outlasted a restart](bugs/a-jump-that-outlasts-a-restart-voids-left-jobs.md) was never forgiven.

They have one cause. Once a wrong step is in worker time, there are two datings, and a request does not say which it has.

## The options

| Option | Verdict |
|---|---|
| Count only running time | Not built. It stands still while a machine is off, suspended or paused. |
| Let a jump ahead use up earlier steps back, unasked | Not built. After a suspend, expired requests would run. |
| Believe each step, and forgive wrong ones | Releases up to 0.5.0. It has the holes above. |
| Follow the mirrors, at once or after 30 s | 0.5.0 did, and needed skips for their glitches too. Without those, one bad time server at the host would put every worker ahead for good. |
| Wait while the clocks disagree, with no way on | Built before 0.5.0. One seed of 500 stalled, with two mirrors that stayed ahead. |
| Have each request name its card | Not built. New requests could then run during a dispute. But it changes the wire, and needs each side's gain at the time of that card. |
| **Keep a lower and an upper time** | Chosen. A step enters the lower only as far as both sides show it. Requests in between wait, until a clock is put right or the owner confirms the time. |

[The spec](../docs/spec/protocol.md) has the rules. Skips are only read now, to order and date the receipts that earlier releases wrote.

## The model

`testing/model/tests/clocks.rs` has one worker, its mirrors and one request. Either clock can be set to any of five skews, three times in all, while the worker
runs, is off, is suspended or is paused. Over four units of time it has 21.6 million states, and the committed search has three units. It shows that:

- no expired request starts while either side keeps time;
- one wrong clock never puts worker time ahead, if the two began alike and the owner has not confirmed it;
- nothing waits once the clocks agree, or the owner has confirmed the time.

Each of eleven simpler rules breaks a promise within eight steps. These were the tempting ones:

| Simpler rule | What goes wrong |
|---|---|
| Ignore a step of the worker's clock that the mirrors deny | A host that holds its clocks back during a suspend gets an expired request run. |
| Forgive any step that makes the clocks agree | A fast clock that stood still looks just like slow mirrors that were put right. |
| Count every such step | Each boot with a flat battery puts worker time ahead. So a step is forgiven as far as that clock was *seen* to go back. |
| Let the owner say which clock is right | A mistake runs expired requests. So `confirm-time` always takes the later time. |
| Forgive the correction that follows `confirm-time` | A fast clock is confirmed, and its machine is then paused. The mirrors' step looks like their correction, and an expired request runs. So that time counts twice. |
| Date cards as soon as the machine wakes | They lack the night, and their requests are born expired. So calls wait for the mirrors' next answer. |

The model passed at its first run, and the code did not. A story that steps one side's clocks at random found that a start which ended a small
dispute saved the mirrors' leads without noting that they had gone back. Their correction was then counted as 30 days. One function now does both.

## What it costs

- **A clock that steps ahead by more than a request's lifetime, and stays there, holds new requests.** 0.5.0 ran them, and spoilt older ones. The same goes for a
  paused virtual machine with no time service, which 0.5.0 moved on after 30 s. `worker status`, the log and an alert name the clock and the command.
- A request that is made during a dispute is refused if the disputed time proves true. It cannot be told from one that was made before.
- A step of up to 15 minutes is counted unasked, so that ordinary skew between clocks needs nobody. A request from an older card loses that much of its lifetime.
- A clock that was slow from the worker's first day, and is then put right, counts as time that has passed. So do [such mirrors](bugs/nodes-whose-slow-clocks-were-put-right-void-left-jobs.md).
- If both sides lose time together, a request is accepted that much too late. It still runs only once.

## A job that may have come late

A paused machine reads a request from its socket before it hears any mirror. 0.5.0 cancelled that job once the mirrors' time had lasted 30 s, which spent its
key. But [mirrors that are put right](bugs/nodes-that-gain-four-minutes-cancel-a-fresh-reagent.md) look the same. So it now stays held for 7 days, and `sealrun release` is its user's fresh word.
