# A shared SSH connection fails its job

**In 0.5.0.** The shim notes titles ten times a second, and the master is [a daemon](../verdicts-by-rule.md) that needs no declaration. The rest of this page is how it stood in 0.4.0.

- **Found by.** A model that reviewed the fixes to the runner, as a lead. Another reproduced it with OpenSSH 9.2 and a
  mock server, and found the open part.
- **How it showed.** A task with `linger` and no `outputs` used `ControlPersist`, and failed. No release had this.
- **Cause.** Agents are excused by name, and the connection's master is named `ssh`, like a client that may bring a result.
- **Fix.** The master is known by its title, `ssh: SOCKET [mux]`.
- **Open.** A master exits with 255 after `ssh -O exit` or when `ControlPersist` runs out, which fails the job, as in 0.3.0.
  A detached client that loses its connection exits so too, and a process that has ended has no title. The shim could
  note titles at each look, but would miss a master that lives under a second. That was not tried.
- **Tests,** in `testing/regressions/runner/`: `linger-excuses-no-shared-ssh-connection.py`, and
  `shared-ssh-connection-that-closes-fails-the-job.py`. A shell stands in for the master.
