# Leaving many jobs took quadratic time

While a worker is off, its client searches the mirrors for the outcomes of open jobs. It worked out the tags of all of them at every
event, only to find that it had just sought those, and one new job began a search for all.

Between whole rounds it now looks only at the jobs that were asked about since the last one, and those do not put off the next whole round.
A repeated `batch --leave` then took 0.15 ms of CPU a row for 5,000 rows and 0.23 ms for 50,000, in one run on a busy machine.

Tests: `client/repeated-leave-takes-quadratic-time` and `client/left-submits-slow-down-after-10-s`.
