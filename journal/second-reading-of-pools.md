# A second reading of pools, pins and three hosts

A model that had written none of this code read it for a second run, a run against a cancel, a lost result or a wrong answer. It then tried ten
suspicions on the real programs. It found no second run and no lost result.

## What it found

| Finding | Outcome |
|---|---|
| [A job ran after it was cancelled on its member.](bugs/a-pools-job-runs-after-a-cancel-on-its-member.md) | Mended. |
| [A sheet was pinned to a definition that no member had.](bugs/a-sheet-waits-for-a-definition-that-never-ran.md) | Mended. |
| With the pool's host off, a job that waits on a member starts although its cancel was left. The manual said that a set is read before anything starts. | A known limit, with a script. The member could wait for its pool before each start, but a host that is off would then stop more work than it does. |
| `covers` compares times that a network share may have cached, while the task opens the new file. | The manual says so. It was only read, as no share was at hand. Opening each file should mend it on NFS, at a round trip for each file and job. |

These held when tried: a cancel for a frozen member while each of three hosts was killed in turn, a cancel for a member that was killed, a running job and an
uncollected large result through the replacement of all three hosts, and a member that left its pool while the host restarted. The second of those is a race.
In three sweeps of 120 rows, with members and the host killed, frozen, paused and stopped at random amid cancels, no row started twice or belied its outcome.

## The ledger's shortcut

`may_have_other_zeros` says no only if a root's count is at most the number of entries in the key's own family. Each of those was counted under that root, and
counts never fall, so any lookalike's entry makes the count larger. A collision or a forgotten key only costs guesses. An entry without a root turns the shortcut off.

## `confirm-time`

Counting a corrected clock's step again is a limit of what a worker is told. A correction and a pause of its own machine give it the same readings, and forgiving the second
would run an expired request. A mirror could tell them apart by reporting its uptime, unless its own machine was paused. That was not built, since the cost is only a refusal.

## Tests that had been changed

All still demand what they did about starts and results. These demand less of something else:

| Test | What it no longer shows |
|---|---|
| Two tests of adoption in `commands/faults/restarts.rs` | That an adopted job says `running` at the first question. It may say `accepted` first. |
| The scene `full_mirrors` | That `resume` is confirmed on mirrors with no free byte. It demands the error that names the room. |
| `joined-plates-run-a-blank-again-after-a-restore.py` | That the joined sheet succeeds at once. It is refused with advice, which the script follows. |
| The story of a pool's input that skips its disk | Trees. Only scripts give a member a tree as its input. |
| All that now have a file system in memory, and two more scripts that outrank their neighbours | The same limits, but under faster syncs or with more of the cores. Races that need a slow disk are now left to the simulator. |
