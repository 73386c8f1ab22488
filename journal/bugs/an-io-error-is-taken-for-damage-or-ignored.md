# An I/O error on a blob was taken for damage, or ignored

**Found by** a model that tested results.

**How it showed.** After one failed read, a mirror disowned intact pieces until it restarted. A worker's copy that could
not be opened was never repaired, and was tried in a tight loop.

**Cause.** A failed read discarded its pieces for good, and a failed open changed nothing.

**Fix.** Both make the pieces *unread*: not held, repaired like missing ones, and tried again whenever somebody asks
what is held. A worker calls no blob lost while it has unread pieces. If five repairs fail on a file that cannot be
opened, and the mirrors have every piece, the file is renamed to `ID.unopened`, and goes with its blob.

**The first fix was not whole.** CI failed its script once, and 13 of 16 runs side by side failed on a busy machine. The
repair wrote `ID.part` and then renamed it to `ID`, which was the name that could not be opened. So it began again, some
25 times a second, and passed only if a read fell before the rename. A finished file now keeps the partial name if it
does not open under the whole one.

**Cost.** A lasting error in the only copy makes a job wait until it is cancelled, where it was `interrupted`.

**Tests.** `pieces_are_held_again_once_an_io_error_has_passed`,
`a_copy_that_cannot_be_opened_is_made_again_in_a_new_file`, and
`testing/regressions/results/one-read-error-and-a-mirror-disowns-a-result.py` and
`testing/regressions/results/a-copy-that-cannot-be-opened-is-never-repaired.py`.
