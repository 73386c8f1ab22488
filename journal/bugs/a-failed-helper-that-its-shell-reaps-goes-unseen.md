# A failed `helper &` goes unseen if it ends before its script (no fix exists)

- **Found by.** A model that tested the runner.
- **How it showed.** `gzip <raw >reads.gz &` was killed while the script went on, and the job succeeded with a cut file.
- **Cause.** The shell reaps its own children, so the shim never sees their ends.
- **Fix.** None is possible. `false & sleep 1` must fail, and `false & sleep 1; wait $! || :` must succeed, since the
  script handled the error. Under `strace`, bash makes the same `wait4` calls with the same results for both, and so
  does dash: a shell reaps a child at once, and `wait` only reads its memory. So even ptrace or process accounting could
  not tell them apart. Failing for every exit with an error would fail each `if grep -q`, and failing for every kill
  each `timeout`. The manual promised too much, and now tells scripts to `wait $!`.
- **Cost.** None.
- **Tests.** `testing/regressions/runner/failed-helper-that-the-shell-reaps-succeeds.py` shows it, and is expected to
  fail.
