# `worker stop` missed a worker whose folder was replaced, and the restart killed its run

**Found by** a model that tested the operator's tools.

**How it showed.** After `rm -rf D; cp -a backup D`, `worker stop` exited with 0 and stopped nothing. The next start fenced the first worker, which killed the running reagent.

**Cause.** The lock and the control socket went with the old folder.

**Fix.** A worker also locks its run folder, which outlasts a restore. Whatever takes the folder's lock looks at that too, and refuses with the remedy.

**Test.** `testing/regressions/runner/stop-misses-a-worker-whose-folder-was-restored-and-the-restart-kills-its-run.py`.
