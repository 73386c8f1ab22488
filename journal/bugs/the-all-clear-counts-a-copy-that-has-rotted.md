# The all-clear counted a copy that had rotted

**Found by** a model that read the code.

**How it showed.** One of a result's two copies had rotted since it was last read. The all-clear came, the host replaced the other
holder's disk, and only the worker had the result.

**Cause.** Mirrors count from memory. [Stops](one-flipped-bit-in-a-small-result-passes-retire.md) and
[drains](a-drain-drops-the-last-sound-copy.md) already read what they count, but no command came before a disk's replacement.

**Fix.** The all-clear now permits only a reboot. `relay eject` has the other members read what they have of the node's workers, with the
question that a drain asks, so nothing changed on the wire. It succeeds once a survey after that reading finds nothing short, and the all-clear stands.

**Options.** Only the last was built.

| Option | Verdict |
|---|---|
| Each question has every disk read | `/healthz/disks` is polled, so the disks would never rest, and the answer would take hours on a large one. |
| A reading counts for some hours | That is the daily scrub with a shorter period, and each reboot would hold the next chore for a whole reading. |
| Each question reads for a second | It passes the script, and does next to nothing for a real disk. |
| Every disk is drained first | A cluster of three nodes has nowhere to drain to. |
| Unread copies count as short, as in a drain | For hours the alerts would say that data lacks copies, when none does. |
| A command of its own, whose reading ends with it | Chosen. |

**Cost.** Replacing a sound disk takes as long as the other nodes need to read those workers' data.

**The default.** At first `/healthz/disks` and `may_lose_a_disk` went on giving the mere count, so a script that was written for 0.5.0 lost the copy as
before. They now need the reading, and the count is `/healthz/copies` and `all_clear`. An old script waits until it is edited, even one for reboots.

**Tests.** `an_eject_counts_only_copies_that_were_read_since_it_began`, the seeds in which the worker stays away, which let a copy rot
before an eject, and two scripts in `testing/regressions/hosting`: `the-all-clear-counts-a-copy-that-has-rotted.py` and
`the-last-releases-guide-lets-the-last-sound-copy-go.py`.
