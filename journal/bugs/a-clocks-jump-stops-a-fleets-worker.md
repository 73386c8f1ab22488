# A jump of its clock stopped a fleet's worker for up to five minutes

- **Found by.** The simulator.
- **How it showed.** Jobs waited beside a coordinator that was up.
- **Cause.** A large jump ends the lease on the roster at once, and the next read is timed by a clock that does not jump.
- **Fix.** The end of a lease causes one read.
- **Tests.** The mutant `a-lapsed-lease-waits-for-the-next-read`.
- **Cost.** None.
