# In a PID namespace with the host's `/proc`, a shim read other processes

- **Found by.** A model that tested the runner, as a lead from the code.
- **How it showed.** A runner started there. By the code, a killed task could then pass for one that never began, and
  its reagent run again. That was not reproduced.
- **Cause.** A shim looks its children up in `/proc` by their numbers in its own namespace.
- **Fix.** It refuses to work unless `/proc/self` has its own number.
- **Cost.** Such a worker no longer starts, and says what to mount.
- **Tests.** `a_runner_refuses_the_proc_of_another_namespace` in `crates/runner/tests/processes`.
