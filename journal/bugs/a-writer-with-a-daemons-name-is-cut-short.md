# A writer with a daemon's name was cut short in a success

**Found by** a model that listed the known bugs.

**How it showed.** With `daemons = ["bash"]`, a subshell that was writing `rows` was stopped, and the job succeeded with half of them.

**Cause.** Only a file that `outputs` named could withhold the success.

**Fix.** Any file of the result does, unless it takes that process's standard error. That deletes the matching of `outputs` against open files.

**Cost.** A task whose daemon writes into the result must stop it, or add `2>&1` if the file is a log. A listed daemon that has
no file open when it is stopped is still excused, as the task asked.

**Test.** `testing/regressions/limits/a-writer-with-a-daemons-name-is-cut-short.py`.
