# A pool's job waited beside an idle member

A pool counted only its own children. So it took a member for idle whose slots were taken by a job that named it, or by another pool's, and left
a child there for as long as that ran. A model found this by using pools as a lab would. A child whose inputs or sources did not fit its member's disk stayed there too.

A member's offer now states its other work, its free disk, and the children that wait for room. The pool chooses by those, and asks for such a child back.
[Placing a pool's jobs](../placing-a-pools-jobs.md) has the options, and the stories are in the simulator's `pools/scripted/placement.rs`.
