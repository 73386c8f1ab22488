# What a worker may sign after a gap

**Problem.** A job succeeds on mirrors A and B. Its worker loses its disk, and is recovered from C, which saw only the start. It signed
`interrupted`. The job then had two outcomes. A and B served the first from behind a cut, and a home that holds both refuses its own result as a contradiction.

| Option | Verdict |
|---|---|
| A and B hold their outcomes back. | [Built](bugs/forgotten-mirrors-serve-a-replaced-outcome.md) for mirrors that were away. Behind a cut they see what they see when C is down, and must serve then. Nor does it recall what users hold. |
| Mark the second outcome, and let the first outrank it. | Every reader and every saved proof would need the ranking, and two machines would still disagree. |
| Sign nothing until the owner resumes. | The owner does not know what A and B hold either. |
| Sign `unknown` after every gap. | A lying relay can force a gap on an intact disk. It could then take any open job's outcome away, which P2 forbids. |
| **Sign `unknown` after a gap if the disk is known to have gone back.** | Chosen. `unknown` is no outcome, and clients already let an outcome replace it. A job whose acceptance lay in the gap always got it. |

**How the worker knows.** Its disk was empty or damaged, or a mirror had an entry of a term that the disk never chose, or the memo is ahead of the log.
Merely having fetched entries is not enough, since a power cut can take unsynced ones that mirrors have.

**A wrong guess.** The first version asked whether the outcome had output. A job with no folder gets an empty archive, so it never applied.

**What remains.** Each takes the worker's disk and most of its mirrors. The outcome's note then says `signed after a gap`.

- The worker finds the job's process or output. To withhold those could lose the only copy of a result, so it signs an outcome.
- The disk is cloned, or restored with a reboot, and no surviving mirror shows a later term. It looks just like an intact disk whose mirrors were lost, which owes an outcome.

**Tests.** `a_recovered_worker_signs_no_second_outcome` in the simulator, and `testing/regressions/promises/*-serve-a-replaced-outcome.py`.
