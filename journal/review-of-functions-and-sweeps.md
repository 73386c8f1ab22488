# The review of functions, the service and sweeps

A model that wrote none of this code followed the manual and then tried to break three features on the real programs:
[Python functions](../docs/functions.md), [`events` and `serve`](../docs/service.md), and [retries, abandoning and broken members](sweeps.md).
It found no second run and no lost result. Most trials ran once, on a machine with four times as much work as cores, so none is a timing.

## What it found

| Finding | How it showed | What was done |
|---|---|---|
| Old code ran under a new definition. | Python's cache goes by a file's length and second. After an edit that kept both, and a reload, a job gave 22 where the file said 33. | The task's module is compiled from its source. |
| A sound function ran until its timeout. | A fork dropped all of the import's exit handlers, with those of `multiprocessing` and `logging`. A pool, manager or daemon that was left open then stayed, and buffered log records were lost. With `warm = false` all four succeeded whole. | A fork registers those two again. |
| A duration lost its unit. | NumPy's `timedelta64` is an integer type, so 5 ns came back as 5. | It is refused. |
| A follower waited for good. | After `rotate-key`, an open `/v1/events` stayed silent, while other calls got 403. | The server exits. |
| Ends came up to an hour late. | The home lists jobs by their dates. With 70 jobs dated a minute ahead, a follower had not told of 9 of the next 10. | A look goes past jobs that are dated ahead. |
| The executor reads a path after `submit` has returned. | A loop that rewrote one file for 20 calls got the last contents, or none. | It was [fixed later](bugs/the-executor-read-a-path-after-submit-had-returned.md). |
| A module can be shadowed. | A file of the same name, added earlier on `PYTHONPATH`, ran with no reload. | It was [fixed later](bugs/a-namesake-ran-in-place-of-a-functions-module.md). |
| A home can show an old failure. | A copied home still showed a keyed row as failed after another's retry had succeeded. `--retry-failed` there found the retry, and ran nothing. | It is a [known issue](../docs/known-issues.md#an-answer-can-surprise-you). |

The first three fixes were tried again on real jobs. The reader only read the next two.
The manual also lacked that `sys.exit(0)` returns `None`, that leaving from `result()` takes a second Ctrl-C, and that retries wait while only a set-aside member is on.

## What held

| Area | Trial |
|---|---|
| Cancels and timeouts | 300 jobs from six threads, with cancels at random moments, runs that end near their timeout, functions that ignore SIGTERM, and commands and reagents in the same slots. It ran as root, as an ordinary account and with `sandbox = false`. No job started twice, denied its start, or had another's value or log. |
| Stopping | `worker stop`, `--wait` and `--kill`, during an import and during a call, under both accounts. Each outcome was true, and no importer stayed behind. |
| Values | 250 floats came back bit for bit. So did the order of keys, -0.0, control characters and 3,000 pieces of bytes. Too deep a value, `os._exit(0)` and closed descriptors each failed the job. |
| Inside a function | Pools by fork, spawn and fork server, and threads that outlive the call. Two users never shared an importer, and each job's `HOME` was empty. |
| Reloads | An edit or a switched link made jobs wait. A syntax error failed them with its traceback. |
| The executor | 150 calls with arrays on a pool were right through kills of a node, the host and a member. Scripts that ended without `shutdown` waited for their jobs. An endless `map` of a trivial command had 96, 99, 102, 102 and 103 MiB at each 10,000 calls. |
| Submissions over HTTP | 16 at once with one key, with one key and other parameters, and with no key. Eight at once of one reagent to two workers, six times. 30 callers that hung up and repeated. Each started once. |
| Files over HTTP | Names with a pattern's characters, and 150 MB after three dropped fetches and with three at once. |
| Events | Three followers printed the same lines, and the last state of all 369 jobs, through restarts of the worker, the node and the server. Aliases, replaced, deleted and shared jobs were told, and so was an end that only the mirrors had. Deleting the log cut its followers off with an error. |
| Retries | Two machines at once, fresh and copied homes, identical rows, edited sheets, a chain of steps, a pool, and a worker that was off. Each failure got one new job. |
| Reagents | None ran twice when it had failed, had moved to another worker inside or outside a fleet, was being moved during the retry, or when its task gained or lost `require_key`. |
| Abandoning | From two machines at once, with a member that woke at the tenth second or after the retry, and with a restart of the host before or after the cancel. A member that returned kept the late output. |
| Leases | 120 rows each started once through a frozen host and member, and restarts of both the host and the other member. |

Not tried: power cuts under warm functions, memory limits under the units, GPUs, and a retry of a job that its worker has forgotten.
