# The flood on the merged code

## The questions for separate machines

1. What binds the merged code there, the nodes or the machines of workers and users? On one machine the tasks take the nodes' cores, packets cannot be
   delayed, and a small flood is batched quite differently. [The smallest cluster that can say](the-flood-without-turns.md) has 3 nodes of 4 cores and 36 generators of 8.
2. What does each way of sending fewer packets gain, and does a node that is starved of CPU now shed its parties in time? Both depend on the tunnels and on TCP's timers
   at a real round trip. Two spare nodes let us choose three whose hosts leave them their cores.
3. The mirror's thread turned out to be busy for 85 to 95% of each second, with only a third of that on a core. What does it wait for, and what does each remedy gain? On one
   machine the workers fall behind before a node is that busy.
