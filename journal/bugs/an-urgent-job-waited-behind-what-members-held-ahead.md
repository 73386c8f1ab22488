# An urgent job waited behind what members held ahead

A sheet's first rows ended at once, so a pool gave its members many rows ahead. The later rows were slow, and the pool sent nothing more until those were done.
An urgent job, or another user's, waited for them all. A model found this by using pools as a lab would.

The pool now asks for the rows back that a member would no longer be given, if a job of another user or priority waits. Its queue then orders them again.
[Placing a pool's jobs](../placing-a-pools-jobs.md) has the options, and the story is `an_urgent_job_passes_what_members_hold_ahead`.
