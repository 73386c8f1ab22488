# The flood of 0.6.0

## The question for separate machines

What does the optimised build of 0.6.0 add to a job's wait at p99, against NATS on the same machines, and with a node killed? The goals are a quarter
of NATS's added wait, a third with a node killed, and a newcomer's receipt in 2 s. [The last figures](the-flood-on-the-merged-code.md) were of builds without
link-time optimisation, and had one run of NATS beside them.

One machine cannot answer, since the tasks take the nodes' cores. [The smallest cluster that can](the-flood-without-turns.md) has 3 nodes of 4 cores and 36
generators of 8. The plan is to run sealrun and NATS in turn, three times each, and then sealrun with a node killed, up to three times. Every run is kept.
