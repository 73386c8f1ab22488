# The owner's cancels use up a full disk's reserve (open)

- **Found by.** A model that reviewed the last fixes of 0.4.0. Release 0.3.0 does not have it.
- **How it shows.** On a full disk, about the 700th `worker cancel` hangs until there is room, and so does `delete`.
- **Cause.** Each saved command records all 256 IDs that keep such commands from being obeyed twice.
- **Open.** It should record only its own. Undoing that record would let a backup replay a revocation.
- **Test.** `testing/regressions/operator/owners-cancels-use-up-the-reserve.py`, which is expected to fail.
