# A fork for each call

**Problem.** Most of a lab's short jobs are Python, and each paid for its imports: a new Python with NumPy takes about 138 ms of CPU. Users also had to write a program around
their function. This is what 0.6.0 did, until [a new Python for each call](a-new-python-for-each-call.md) replaced it.

## Whose child the fork is

A shim knows that a job is gone when it has no children, and takes the job's status from `waitid`. So the first design had each fork become the shim's child.

| Option | Verdict |
|---|---|
| `clone(CLONE_PARENT)` through `ctypes` | It skips the C library's fork handlers, on which OpenBLAS and `malloc` rely. Only read. |
| Fork twice, and let the middle process exit | A fork that only exits took 0.7 to 1.1 ms of CPU, and 2.4 to 3.0 ms with NumPy, on a crowded machine. Each job would pay that twice. |
| The parent becomes the job, and its child the next importer | The function would have a child that it did not start, and `os.wait` would hang. |
| **The importer stays the parent, and reports the status** | Built. It runs only approved code, which chooses its own exit status anyway. |

Until it reports, the importer *is* the job's task. An import that fails, hangs or is cancelled therefore needs no rules of its own. Afterwards it *rests*, and the shim leaves it out when
it signals or counts a job's processes. The job is gone when the shim's children are exactly the resting ones. A list that could not be read lacks those, so it never passes for empty.

## Other decisions

| Question | Answer |
|---|---|
| One import for each slot? | Up to four. Users take turns and any free slot takes the next job, so with one, two users' sweeps would import for about every second job. |
| Who ends an idle importer? | It shuts its socket for reading, and then serves whatever is already there. A shim's send then either arrives or fails, so no call is lost, and an idle shim needs no timer. |
| What shows that the function returned? | Its value, which the shim reads from a file in memory. An import or a function can exit with 0 without that, and the job then fails. |
| Where does the value travel? | In the outcome. As a file it would cost every job a folder and a trip through the packer. One of over 8 KiB becomes a file. |
| What if the import keeps the first job's variables? | They are taken away before it, so a module that reads `SEALRUN_OUT` too early fails at once, and does not write into another job's result. |
| Who finds the module's file? | The interpreter, at each reload, without importing it. A search in Rust would miss editable installs. |

**A wrong guess.** A fork ends with `os._exit`, since a proper exit copies most pages. It takes the proper one if a file or a thread is still open. That still lost a gzip file
which the function had left open in a global, where plain Python does not. `gc.freeze` had hidden the module from the last collection, so the fork now thaws first. A test found it.

## What a call costs

A fork's cost is its page faults, which unlike its time do not depend on the machine's load. These are the fork's own, for a call with no broker.

| | A function that does nothing | One that loads and sums a tile |
|---|---|---|
| A fork that exits at once | 63 | 65 |
| The first version | 476 | 751 |
| Without importing `threading` and `random`, without `signal`'s enums, and with one JSON encoder | 288 | 617 |

The fork hooks of those two modules come back as soon as the user's module imports them. NumPy's own code accounts for about 240.

## Not built

- Idle imports are not subtracted from the worker's `resources`. The scheduler does not know what a slot holds.
- An offer does not prefer a slot that has its import. A lone caller on a worker with many warm shims can therefore pay for the import once in each.
- No simulated shim has an importer, and no test cuts a machine's power under a function. The starts are those of any job.

## Its timings in 0.6.0

`bench/functions.py --rounds 1 PART` times calls with 32 slots and three nodes. The last two
rows are one run each. The script also tries Parsl, which gave no figure.

| Part | What is timed | sealrun | For comparison |
|---|---|---|---|
| `single` | One call, median | 12.6, 12.6, 14.0 ms | A command in place of the function: 9.8, 9.9, 10.9 ms |
| `calls` | 20,000 calls that return their argument | 8.4 s, using 132 s of CPU | Dask: 13.9 s, using 45 s of CPU |
| `tiles` | 5,000 calls, each with a NumPy array and 100 ms of computing | 20.3 s | `concurrent.futures`: 17.1 s |
