# An end counted as seen too early, and a repeat without a key ran again

**Found by** a model that tested the clients.

**How it showed.** A repeat ran a second job after `run --out` had failed to save a small result, or a large one if `jobs`
came between. So did a repeat of a job that ended while Python's `as_completed` read ahead, or while `submit_many` waited.

**Cause.** Nearly every view of an end marked it as seen, whether or not it reached the user.

**Fix.** A wait for a receipt marks nothing. Python marks each job as it yields it. A wait that leads to a save records
`Fact::Unsaved`, after which `jobs` and `status` mark nothing. A command that prints a result marks it afterwards.

**Tests.** `testing/regressions/client/repeat-after-a-failed-save-runs-again.py` and
`testing/regressions/connectors/python-marks-ends-that-nobody-was-given.py`.
