# A stopped worker woke up in two tests

**Found by** a run of the client's regression scripts on a busy machine.

**How it showed.** Two scripts failed at the same moment, each as if the worker that it had sent SIGSTOP were running.

**A wrong guess.** A process's other threads run on until the one that got the signal has had a turn. But a worker's logic is on that thread,
and this would not hit two scripts at once.

**Cause.** All scripts shared their caller's process group. When a group loses its last link to its shell, Linux sends all of it SIGHUP and SIGCONT if any
member is stopped. Under `nohup` only the second has an effect. To end that shell at the right moment gave both failures at the first try.
How the first run was started was not recorded.

**Fix.** `testing/regressions/run.py` gives each script a group of its own. Both then pass that experiment, unchanged.
