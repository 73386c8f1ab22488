# A failed `helper &` goes unseen if it ends before its script (a stated limit)

**In 0.5.0.** The manual states what is left as a limit, and the script checks what does happen. The rest of this page is how it stood in 0.4.0.

- **Found by.** A model that tested the runner.
- **How it showed.** `gzip <raw >reads.gz &` was killed while the script went on, and the job succeeded with a cut file.
- **Cause.** The shell reaps its own children, so the shim never sees their ends.
- **What holds.** No fix from outside is exact for every shell. `false & sleep 1` must fail, and
  `false & sleep 1; wait $! || :` must succeed. Under `strace`, bash makes the same `wait4` calls with the same results
  for both, and so does dash: a shell reaps a child at once, and `wait` only reads its memory. The manual now tells
  scripts to `wait $!`.
- **What did not.** We first concluded that no fix exists, since any would fail each `if grep -q` and each `timeout`. A
  model that reviewed this refuted it. Only a `&` child opens `/dev/null` as its input and ignores SIGINT and SIGQUIT
  before its exec. And `timeout` kills with SIGTERM, which is excused already.
- **Left to try.** The reviewer tried the basis of both on plain shells. Neither has been tried inside sealrun.
  - Trace the task, and fail or annotate a job whose background child died of a crash signal, such as the SIGXFSZ of
    the reported case. That is wrong only for a crash that the script handled, but ptrace has real costs.
  - For bash, name this file in `BASH_ENV`. It tells the pair above apart, catches SIGXFSZ, and passes `grep -q` and
    `timeout`. A script's own traps replace it.

    ```bash
    unset BASH_ENV; set -T
    declare -A _bg _seen
    trap '[[ -z ${!:-} ]] || _bg[$!]=1' DEBUG
    wait() { local p; for p in "$@"; do _seen[$p]=1; done; builtin wait "$@"; }
    trap 'for _p in "${!_bg[@]}"; do [[ ${_seen[$_p]:-} ]] || kill -0 $_p 2>/dev/null || builtin wait $_p || exit 97; done' EXIT
    ```

- **Why neither was built.** Tracing [can stall an instrument](a-job-can-succeed-with-its-output-cut-short.md). The
  `BASH_ENV` file gives every script an exit trap, and so a handler for SIGTERM, which blunts the test for a shutdown. It
  fails `helper & kill $!`, and does nothing for `sh` or for a script with its own trap.
- **Tried, and failed.** From Linux 6.15 a pidfd tells how another's child ended. A prototype outside sealrun took one
  for each child of a shell. Looking once a second, as the shim does, it saw the reported crash in 0 of 5 runs, and that
  of a helper which lived 1.5 s in 5 of 5. Looking every 10 ms, it saw both. But it also flagged
  `wait $! || cp raw reads` in 5 of 5, which is the remedy that the manual gives. So it stays open.
- **Also tried, and failed.** A prototype's seccomp listener was told of each `exit_group`, but of nothing when a helper died of SIGXFSZ.
- **Checked.** A model that reviewed the fixes to the runner found that the argument now stands.
- **Tests.** `testing/regressions/runner/failed-helper-that-the-shell-reaps-succeeds.py` shows it.
