# A partial file that was removed during a download was saved as zeros

**Found by** a model that tested the client.

**How it showed.** A purge of scratch space removed the partial file halfway. `fetch` said "verified and saved", 52% of
the file was zeros, and the result counted as collected.

**Cause.** Each write opened the partial file with `O_CREAT` and set its length. Chunks are verified in memory, and
never read back.

**Fix.** Only the first use of a partial file may create it or set its length. If it is gone or cut later, the download
fails, and a repeat reads back what is left. Remembering the inode would not do, since inodes are reused. Another
program that writes into the hidden file is still not noticed; `sealrun verify` finds that.

**Cost.** One more open and `ftruncate` for each small file.

**Tests.** `testing/regressions/client/removed-partial-file-is-saved-as-zeros.py`, and the simulator's runs with real
files, with the mutant `spoilt-partial-file-is-made-again`.
