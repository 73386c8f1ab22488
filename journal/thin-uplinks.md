# Mirror writes on a thin uplink

**Problem.** Every result goes up a lab's line for the mirrors, and again for its user. All our tuning had been on
loopback, where that line is free. We had also raised the mirrors' window to 8 MiB and the starts made ahead to 1,024 for
[the flood](the-flood.md#the-busiest-worker-did-not-start-at-once), without trying either on a slow line.

A throwaway TCP proxy gave all of one worker's connections one shared rate upwards, with three nodes on loopback. One user sent
a sheet of jobs that each print random bytes, and another request followed after 2 s. Each figure is one run, on a machine
that had other work. The line sets the times, not the processor.

## Who makes the three copies

Both were built. In 302eb01 the worker holds a connection to each node and sends each mirror its own copy; e82f5cd removes
that. Large results still went through the relay's fan-out in both.

| | The relay fans out | The worker sends |
|---|---|---|
| The flood's p99, s, in turn | 8.32, 8.22 | 7.99, 8.33 |
| Its CPU a job on the nodes, ms | 0.067, 0.065 | 0.059, 0.061 |
| 250 jobs a second: p99, ms | 4.58, 4.27, 4.38 | 4.45, 4.02, 4.48 |
| Its CPU a job on the workers, ms | 2.40, 2.33, 2.29 | 2.81, 2.74, 2.94 |
| 5,000 results of 4 KiB at 20 Mbit/s, s | **20.7** | 42.6 |
| Bytes sent for each byte of result | 2.5 | 5.2 |

Sending from the worker saves the nodes a tenth of their CPU and a hop, which does not show in any wait on loopback. It halves
a sweep's rate on a real line, needs three more connections, and cannot work behind one load balancer. The fan-out stayed.

## Two faults that this showed

| 1,000 results of 50 KB at 20 Mbit/s | Time, s (the bytes need 40) | Bytes a byte (2 are needed) | The newcomer's receipt, s |
|---|---|---|---|
| e8c15ad | 78.1 | 3.88 | 39.2 |
| With the larger window and 1,024 ahead (5d565ee) | 74.6 | 3.71 | **72.6** |
| With both fixes (1acd762) | 41.1 | 2.05 | 4.0 |

- **Mirrors stopped sharing a cargo just when the line was full.** The first reply opened only its own mirror's window, so
  that mirror was sent the next entries alone, and so was each of the others. Now a mirror may go a quarter past its window to
  share a cargo (02e4790). Making the quickest wait for the slowest would have let one slow mirror pace every commit.
- **Starts made ahead were counted in jobs, and cost bytes.** A thousand quick jobs put 50 MB into the log at once, and a
  receipt is committed behind all of it. Our tuning for the flood had doubled that. The limit is now also 5 MiB, by the average
  of recent results (1acd762).

We had feared the larger window, and that guess was wrong: with results of 4 KiB it kept the windows from filling. 20,000
of them at 50 Mbit/s took 66.4 s at e8c15ad, 33.5 s with it, and 33.4 s with both fixes.

## What is left

- 5 MiB is still 20 s of a 2 Mbit/s line. With 200 results of 20 KB there, the newcomer waited 32.7 s. Starting small and
  doubling would cure that, but the flood's busiest worker would pay for several slow commits at its start. It was not built.
- Large results cross the line 1.04 to 1.05 times at 20 Mbit/s, and a newcomer waits under 0.1 s. At 3 Mbit/s they crossed it
  1.57 times, and at 1 and 0.3 Mbit/s 2.9 to 3.3 times. A piece then takes a second or more, so its mirrors are probably
  called silent and filled one by one; we did not trace it.
