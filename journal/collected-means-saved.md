# Collected means saved

## The problem
A worker keeps a keyed result until it is collected, and 0.2.0 said so as soon as the result was printed. `wait > /dev/null` of 3 MB,
followed by nine days, left no copy anywhere. `> file` was not synced, and nor were the folders above `--out`.

## Options
| Option | Verdict |
|---|---|
| Only `--out` and `fetch` collect | Safe, but a keyed job that prints one line would stay on the worker for ever, and most jobs are like that. Not built. |
| Write every printed result to a file in the home | It doubles a 2 GB result that is piped, and makes a file for each small one. Not built. |
| Let the outbox count for small results, and files for large ones | Built. The outbox already holds a small result, inside its outcome. |

## What the outbox needed
- Statements are not synced, since the worker can repeat them. The record that a result was shown is now synced like a request, and only then reported.
  Results that come during one sync share the next.
- A first draft stopped there, and was wrong: the outbox deletes segments that are 30 days old and 256 MiB behind. Pruning then spared the results
  that nothing else held, and has [since gone](client-outbox.md#forgetting).
- If a statement could not be written, as on a full disk, the whole job is written again with that record.

## Files
A redirected stream counts if it is a regular file whose name still leads to it. Every folder above a result is synced, not only those that
this process made, since `mkdir -p` or a killed earlier try may have made them. A file that is found in place is synced too.

## The simulator
It runs `core/custody.rs`. When a client reports a result, the check takes only the synced part of its outbox, and looks for the bytes there or
in the user's files. It found no fault by itself: these were known from reading. `mutants/client.toml` keeps them, with the client's rules to verify
before believing and to save before sending. Syncing files and folders is in the shell, and no test cuts the power under it.
