# Worker time under pauses and wrong boots

Models that tested clocks had expired requests run, and fresh ones refused. Worker time made up for each step back and believed each step ahead,
and only a start asked the mirrors. The options were reasoned, and the last was run in the simulator.

| Option | Verdict |
|---|---|
| Count only elapsed time, and ignore the wall clock while running | Not built. A paused virtual machine stops the boot clock too, so the mirrors are needed all the same. |
| Let a jump ahead use up the offset | After a suspend, expired requests would run. |
| Catch up with the mirrors at once | A moment's glitch of two nodes would expire every left job for good. |
| Never catch up, and wait while the clocks disagree | Built first. One seed of 500 stalled, with two mirrors that stayed ahead. |
| **Wait for 30 s, and then catch up** | Chosen. Nothing runs that either side calls expired, and a lasting disagreement ends as a restart would end it. |

A client's own clock that steps ahead can still stretch a deadline. It looks just like a machine that was paused, whose requests would otherwise
be born expired. So only the first 5 minutes of such a step are taken off.

A sole mirror was at first believed for only 15 minutes, to keep one wrong node from expiring requests. That ran expired ones after a night's pause.
Waiting without catching up would stop all work under a wrong node, so a running worker now believes it. A start still does not.
