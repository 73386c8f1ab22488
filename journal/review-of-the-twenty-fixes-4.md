# A review of the fixes for a worker's clock, gaps and far cancels

A model did this review, and wrote none of those fixes. It read them, tried some on the real programs, and was the second reader of the tests that they
changed. It had half an hour on a busy machine, and ran each trial once. It covers [worker time](worker-time.md), [going on after a gap](going-on-after-a-gap.md)
and [the quota of far cancels](bugs/cancels-with-far-deadlines-stay-in-the-journal.md).

## What it found

| Find | Shown by | Now |
|---|---|---|
| **A job outran a cancel that had been left.** With its user's quota full, a cancel by key with a far deadline was put off whole. Both a queued job and a later one with that key ran. | `no_job_outruns_a_left_cancel_that_is_over_its_users_quota` | Fixed. It stops the job, and only its record waits. |
| **`confirm-time` counted a suspend twice** if the relay was down, since it saved leads from the mirrors' old clocks. Three weeks put worker time three weeks ahead for good, which expires requests from older cards. | `time_that_is_confirmed_before_the_mirrors_are_heard_does_not_count_twice`, and the script below | Fixed. The command is refused until most mirrors have answered. |
| **So does confirming the time and then putting the slow clock right.** Three weeks counted as six. | A trial on the real programs, which is not kept | A limit, which the administrator's guide now states. Forgiving that step would let a mistaken word run an expired request. Nothing runs late or twice. |
| A left cancel that is over the quota stays unrecorded, and so keeps the journal from changing its mirrors for up to 14 days. | Only read, in `has_recorded_left_cancels` | Open. It takes a granted user with 512 far cancels. |

## What held

[A new script](../testing/regressions/core/weeks-pass-and-no-clock-needs-a-person.py) keeps the nodes 5 minutes behind the worker. New work ran with nobody's word, and no expired job ran:

- after three weeks off, with one node down, also on nodes of 0.5.0;
- after a suspend of three weeks, with the relay down on waking;
- in a folder that 0.5.0 left after a jump of three weeks that was put right. A job that was left for a week ran a day later, and one left for an hour did not.

The fleet's word after a gap was only read. It must name every mirror that a worker has lost, and a later loss takes a majority of new members, so the relay cannot
use it again. A recovered worker, a copied folder and a rebooted one each refuse it by themselves. One case remains: a worker that is restored with its memory to before the
loss, and whose new mirrors are hidden, obeys the old word. That is the known limit of a disk and all its mirrors going back together.

## The mutant that survived

`entry-is-dated-under-its-floor` needs a batch that stays open while a week passes. The simulator skips a worker's advance one time in four, and other changes had moved
its dice. So the story's two commands shared one entry, and no batch was open. The rule was still there. The story now asserts its set-up, and catches the mutant
with its three original edits. Those were applied as switches in one build, and not by `mutate.py`.

## The changed tests

| Test | Verdict |
|---|---|
| Scripts and stories that now confirm the time | As strict in what they check. The worker's story also asserts the wait first. |
| `a-sole-nodes-clock-glitch…`, `two-copies-run-a-job…`, and `awaits_its_owner` | Stricter. The last lets new keyless work wait only where the disk may be old. |
| `nodes-that-gain-four-minutes…` | It allows a hold or a refusal first, and then demands exactly one run. That is the new rule. |
| `nodes-whose-slow-clocks…` | **Weaker.** It was an expected failure, and now asserts the refusal that it used to complain of. That bug became a limit, and the known issues say so. |
| `a-cloned-machine-drives…` | **Narrower.** Its task now has `require_key`. The case without that is still a known bug, and this script no longer shows it. |
| The simulator's calm | It confirms the time only under a wrong clock. But it releases every suspended job after 25 s, so random seeds cannot catch a needless hold. |
| Scripts that wait for a gap's pause, or resume after a lost reagent, and the outside check's owner | Sound. The owner ends only pauses that name an interrupted job. |
| `a-power-cut-in-a-commit…`, `a_key_leads_to_one_job`, `a_cancel_promises_nothing…`, `start_a_copy` | The same checks, with a set-up that avoids a new and intended wait. |
| Four deleted mutants of clocks | Their code is gone, and `clocks.toml` covers what replaced it. |
