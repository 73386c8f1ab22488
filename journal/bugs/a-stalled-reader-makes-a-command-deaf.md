# A command whose reader had stalled ignored `--wait` and signals

**Found by** a model that tested field conditions.

**How it showed.** `batch --wait 5s` into a full pipe ended only at SIGKILL.

**Cause.** The write blocked the only thread, which also handles the signals.

**Fix.** Another thread ends the process with exit code 1 if a write has stood still for 1 s after a signal.
Doing so after `--wait` too [cut off slow readers](a-slow-reader-is-cut-off.md), and was undone.

**Cost.** A thread and a few descriptors.

**A stated limit.** `--wait` alone does not end such a command, which delivers all its output once the reader goes on:
`testing/regressions/field/stalled-reader-outlasts-wait.py`. One fix was tried and failed, and no other is safe. Up to any
moment, a reader that will never read looks just like one that is busy, so a command that ends at that moment cuts the
busy one short. A larger pipe only moves the limit. A child that goes on writing would let the command report success
before its output is delivered. A late end loses nothing, so it is the lesser harm.

**Tests.** `testing/regressions/field/stalled-reader-makes-a-command-deaf-to-signals.py`.
