# After a Python script is ended in mid-download, its idle process pool keeps `fetch` from resuming, and `fetch` says only that the download stands still

**Open.** Found by a model that tested the real programs. `testing/regressions/connectors/a-killed-scripts-pool-blocks-its-download.py` shows it.

**What a user does.** Her script downloads a large result with `AsyncClient.fetch`, and meanwhile gives other work to a `ProcessPoolExecutor`.
The pool's child never touches sealrun. The script gets SIGTERM, and the idle child lives on, as such children do. She repeats the download: `sealrun fetch w/FC1 --out out`.

**What she sees.** It does not move, although the relay and the worker are well. It repeats "the download is standing still; trying on",
and names no process and no folder. The documented `folder_busy` never shows. A `fetch` into another folder works, but starts again.

**How often.** 3 of 3, after 40 s. The control, in which the child is forked before the download, passed 2 of 2.

**Cause.** `Staging` (crates/archive/src/staging.rs, `lock`) holds an `flock` on the partial folder for the whole download, and a forked child shares it.
The fix in journal/bugs/forked-child-inherits-a-lock.md unlocks in `Drop`, which a killed parent never runs.
`start` in crates/client/src/transfers/download.rs then retries `Error::Busy` for good, in silence.
The known case is of the home's lock, where the fork and the kill must fall in one turn of milliseconds. Here they need only fall in one download.

**The same mistake elsewhere** (read, not run). `Home::lock`, which a fleet's read takes to save a roster, and `Folder::lock` are given up only by closing the file.
A fork within either keeps the lock for the child's life, with no kill.

**Lead.** Use a lock that children do not inherit: `fcntl(F_SETLK)` on a file in the partial folder, with a table within the process.
At the least, say after a few seconds that another process has the folder.
