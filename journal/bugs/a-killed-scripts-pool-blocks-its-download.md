# A killed script's process pool blocked its download

- **Found by.** A model that tested the real programs.
- **How it showed.** A Python script forked a pool during a download, and was killed. While the idle child lived, `fetch` into
  that folder stood still.
- **Cause.** The child shared the `flock` on the partial folder, and a killed parent unlocks nothing.
- **Fix.** A `pthread_atfork` handler puts `/dev/null` in that descriptor's place in the child. An `fcntl` lock, which is not
  inherited, needs a file that is open for writing, and does not keep two downloads of one process apart.
- **Cost.** Some unsafe code. It covers 256 downloads at once, and not the home's short locks.
- **Tests.** `connectors/a-killed-scripts-pool-blocks-its-download.py`.
