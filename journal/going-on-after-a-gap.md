# Going on after a gap

**Problem.** A worker is cut off, and its copy runs a job. The two mirrors that know of that lose their disks. The original returns,
and sees just what it would after a [rebuilt relay](rebuilt-relay.md). Release 0.5.0 then held only jobs with keys, so
[a keyless job ran twice](bugs/two-copies-run-a-job-that-is-no-reagent-twice.md). But whatever waits after a rebuild waits for 3,500
owners. Could a worker go on unasked?

## Not unasked

[A small model](models/gap.py) has three mirrors, an original, one copy and one job, and searches every order of events. The table says which
jobs start twice. The largest search has 16,253 states.

| Rule | A recovery | A copied folder | A cloned disk | A move after a clean stop | A clone with its memory |
|---|---|---|---|---|---|
| Hold jobs with keys, as 0.5.0 did | Keyless | Keyless | Keyless | None | Keyless |
| Hold every job | None | None | None | None | None |
| Hold only reagents, and make a copy ask | Keyless, keyed | None | Keyless, keyed | Keyed | Keyless, keyed |
| A lease | None | None | None | None | Keyless, keyed |

- **Making the copy ask** fails because the original never hears the answer. The owner's `recover` is that answer, and a cloned disk does not know that it should ask.
- **A lease** lets a worker go on if it heard a quorum a moment ago, since each new copy waits longer than that before its first start. The copy must also keep its
  members while it waits. Without that, it replaces one, loses no more than one disk of its own set, and both start the job. By our estimate a lease covers only a rebuild of about 10 s,
  and delays every start after a reboot by 20 s. A real rebuild takes longer, so everybody would pay and nobody gain.
- With mirrors that confirm anything, every rule starts a recovered worker's reagent twice. So a gap guards against lost mirrors, and not against lying ones.

## What was built

Holding every job is safe, but holds more than it must. A copy can only have run a request that it would accept. So the worker gives its epoch a
new, random name at the gap, and holds the requests with older names. A keyless request with the new name runs at once. The model does not have this step, which the simulator's
stories check.

| Choice | Why |
|---|---|
| An older request is accepted and held. A new epoch would have answered `unknown`. | Every request that waited out the relay's outage has the old name, and a client never replaces one that is `unknown`. |
| It is not refused before the owner's word, and its cancel ends `interrupted`. | Both "refused" and "cancelled" say that it never ran. |
| Held jobs go to the back of their queues. | Each user's jobs of a task start in order, so one held job would hold all the new ones. |
| A disk that may be old holds new work too. | It may [lack a revocation](bugs/a-new-epoch-on-an-old-disk-forgot-a-revocation.md). |
| A gap that only one mirror's reboot and another's silence make still holds only keys. | The first version held everything there. A workstation that was switched on during a node's outage would then have waited for its owner. |

## One word for a fleet

`fleet resume --after-gap` must serve workers that return months later, so its word stands in the roster for good. It must therefore be of no use after another loss.

| What names the loss | Verdict |
|---|---|
| The pauses' IDs | A worker that is away has no pause yet. |
| A time | The relay can hold the word back, and a late worker cannot tell when its mirrors were lost. |
| The mirrors that exist now | One that is added and lost later is not among them either. |
| **The mirrors that were lost** | Chosen. An address goes with its disk, so each is lost once. |

**A wrong guess.** At first a worker reported the mirrors that were gone when it found its gap. But nodes come back one by one, so running workers named two, and a late
worker found three. A worker now also reports those of its old members that the relay has since replaced.

**What it leaves out.** A machine that has rebooted has no memo, and so cannot tell its disk from a backup's. Its owner or an administrator must answer for it by the
pause's ID, as for a worker that was recovered or copied. A restored mirror keeps its address, so no word covers that either.
