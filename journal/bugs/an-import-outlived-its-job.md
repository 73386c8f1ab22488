# An import outlived its job

**Found by** models that tested 0.6.0 with real libraries, and through its connectors.

**How it showed.**

| A module that | Gave |
|---|---|
| Opened a genome with pysam | Wrong bases for later jobs, which shared the file's offset |
| Left a PyTables file, a shelf or a buffered stream to the exit | A success without that output |
| Made a `multiprocessing.Value`, a `SeedSequence`, or read a parameter from `env` | Earlier jobs' sums, numbers or files |
| Imported h5py, used Polars, or called `os.popen` | Signal 11, a hang, or a failure at random |
| Ran under a wrapper script, or was killed for memory while idle | A failure of the slot's next reagent |
| Ran with Landlock alone | No access to newer folders |
| Raised an exception, also without a fork | No exit handlers and no buffered output |
| Changed its working folder, without a fork | A success whose files were elsewhere |

**Cause.** Each job was a fork of one import, which shares or loses whatever that holds outside its memory. Forks and failures both left by `os._exit`. Only a fork changed to the output folder.

**Fix.** [Each job is a new Python](../a-new-python-for-each-call.md), which changes to its output folder before the call, and exits normally.

**Cost.** Every job pays for its imports and its model. That page has the figures.

**Tests.** `test_a_job_gives_what_plain_python_gives` in `python/tests/test_functions.py`, with the modules of `modules.toml` beside it. `LAB_PYTHON` names an interpreter with the real libraries.
Each find also has its script in `field/` or `connectors/`, but for the kill of an idle import, as there are none now.
