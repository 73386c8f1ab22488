# Where the time goes

## The question for separate machines

On one machine the flood is bound by the 32 cores that tasks, workers, clients and nodes share, so it cannot show what binds a real relay. The code
since 0.4.0 has never run on separate machines, and a job has become dearer since. So: at full size, with TLS and a real 40 ms, which machines
are busy, with what, and who is last? Does every job still run once?

The smallest cluster that answers it has 3 nodes of 4 cores, and 36 machines of 8 for the workers and users. With twelve, those machines' own cores set the p99.
