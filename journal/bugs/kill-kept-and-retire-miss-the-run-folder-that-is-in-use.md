# `stop --kill`, `kept` and `retire` missed the run folder in use

**Found by** a model that tested the operator's tools.

**How it showed.** After a move with both folders during a run, they exited with 0 although the task ran on, or its output lay only in the old one.

**Cause.** They looked in the copy beside the worker, which itself went on using the folder that its pointer names.

**Fix.** All three use one list, which has both.

**Test.** `testing/regressions/runner/kill-kept-and-retire-miss-the-run-folder-that-is-in-use.py`.
