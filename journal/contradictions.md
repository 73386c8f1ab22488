# Where the documents disagreed

A model that listed the promises of ddc48bfc found 24 pairs of sentences that could not both hold. No promise was weakened to settle one.

## The text was wrong, and is corrected

| Subject | What holds |
|---|---|
| How many users mirrors serve | About 90,000. |
| The remedies when a node is down and the others restart | `relay vouch` is one. |
| Python's exceptions | A bad argument raises `TypeError` or `ValueError`. |
| Python's `resume` and `verify` | The first does not wait, and the second pins no worker. |
| What a revoked user can read | Which of their jobs never started. |
| The page of known issues called bugs of access waits | The README sorts them by kind. |
| Unread messages and `--memory` | They may take as much again. |
| The inputs of a job that starts ahead | Up to 2 MiB. |
| Keys from before a worker joined | They count once the command has succeeded. |
| What a returning worker reads of the roster | Its mirrors' copy, and the coordinator's if that answers in 5 s. |
| Why a queued job can fail unstarted | Also if its fleet refuses its key. |
| A restored `worker.toml` | The promise is about a restored folder. [The file alone](who-owns-the-settings.md) is an edit, which drops no guard unforced. |

## Both hold

| Subject | Why |
|---|---|
| What to wait for between reboots | The all-clear is enough, and a vote is the least that is needed. |
| Python's `never_will` for a job without a key | Nobody can ask for that job again. |
| Whose cancels `rotate-key` waits for | Those of its home, and any that other machines have left on the mirrors. |
| A key that is spent "for good" after a cancel | It is, on that worker. Others of its fleet may run it, since the reagent is unused. |

## The product falls short

These are [known issues](../docs/known-issues.md).

| Promise | What breaks it |
|---|---|
| Exactly one outcome | The loss of a worker's disk and most of its mirrors. |
| One lost disk costs no right answer, and only a crash interrupts (two pairs) | A sole mirror's new disk can end a queue as `interrupted`. |
| The relay cannot repeat work | A mirror that lies while its worker is restored. |
| Used keys count once a task gains `require_key` | In a fleet, an edit while the worker is off. |
| A result can be collected while its worker is off | A reboot while a node is down. |
| A worker is the only authority on its jobs | A fleet waits for its coordinator. Mirrors only store, and decide nothing. |
| The journal does not stall | [The flood](bugs/journal-stalls-in-the-flood.md). |
