# A jump of its clock stopped a fleet's worker for up to five minutes

A worker starts no job once its lease on the roster has run out, and a large jump of its clock ends the lease at once. The next
read of the roster is timed by a clock that does not jump, so jobs waited for up to five minutes beside a coordinator that was up.

The end of a lease now causes one read. A read without an answer was already repeated. The rule for starting a job is unchanged.

Seed 94 found it, but the pool story was then changed to wait ten minutes after a jump, which hid it. That wait is gone.
Without it, 1 of 300 pool seeds fails before the fix.
