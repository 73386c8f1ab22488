# When a coordinator may believe that it has every key

Models that tested fleets made a key run twice in eleven ways. None broke the coordinator's protocol. In each, "this worker is new" or
"its upload is whole" came from a folder or an earlier stay, or a file took the worker out of its fleet. The choices below were
reasoned, and checked by stories. None was measured or added to the exhaustive models.

## A host that has lost part of the roster

| Option | Verdict |
|---|---|
| Wait for the host's owner | The owner cannot know which workers are missing. |
| A waiver or answer of each administrator, in the book | It leaves two branches of one rank. A forgotten worker with the longer one stays a stranger. |
| A new kind of entry, which the host signs | It was built on a side branch. A party of the last release cannot open it, and so could follow the log no further. |
| **An administrator's ordinary census, at the same host** | Chosen. Every release reads it, it outranks the lost branch, and it already waits for the other administrators. |

The lost entries may themselves hold a finished census, which must not count. So the host draws a random number, and the census carries it in
the upper half of its rank's lot. The lower half stays random, or two administrators would make equal ranks.

## A worker that has lost part of its ledger

After a rebuilt relay every worker has a gap, so waiting for each owner would stop the fleet. But a key has two records. The coordinator waits only
if the worker's own disk may be old, and the book is no witness either: it was recovered, may be old itself, or never had that worker's keys.

## Old settings

A start and a reload now share one test of an old file. Two stricter rules were left out.

- **`--force` for every reload that removes a guard.** Deleting the line and reloading is the documented way to leave. A file that alone was
  restored looks just like that edit, so an explicit reload still applies it. No other command does.
- **Refusing a former ticket on a worker that is in no fleet.** A folder that was restored from before its leaving can be enrolled with that
  ticket. A start that then dropped the line would run the fleet's spent keys for as long as nobody noticed. Taking the line risks only the
  worker's own keys, until that start.
