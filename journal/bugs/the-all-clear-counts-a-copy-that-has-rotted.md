# The all-clear counts a copy that has rotted

**Open.** Found by the developers. `testing/regressions/limits/the-all-clear-counts-a-copy-that-has-rotted.py` shows it.

**How it shows.** One of a result's two copies has rotted since it was last read. The all-clear comes, the host replaces the other
holder's disk, and only the worker has the result.

**What is mended.** [Stops](one-flipped-bit-in-a-small-result-passes-retire.md) and [drains](a-drain-drops-the-last-sound-copy.md) read
what they count. An uncollected keyed result [gets a third copy](a-stop-just-after-a-run-leaves-no-spare-copy.md), which also covers rot after the
all-clear. That leaves results without a key, mirrors that are over half full, and the time until that copy is made.

**What was weighed.** These were worked out on paper, and none was built.

| Option | Why not |
|---|---|
| Each question has every disk read | `/healthz/disks` is polled, so the disks would never rest, and the answer would take hours on a large one. |
| A reading counts for some hours | That is the daily scrub with a shorter period, and each reboot would hold the next chore for a whole reading. |
| Each question reads for a second | It passes the script, and does next to nothing for a real disk. |
