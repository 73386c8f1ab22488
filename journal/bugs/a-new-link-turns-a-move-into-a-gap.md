# A new link turned a move into a gap

A workstation was suspended while the host drained two of its three nodes. On waking, its worker found most members lost, and
began to ask every mirror for a later set before it recorded a gap. But its two links come up in turn, and a new link hides a loss
until the members have been tried again. The search counted as over in that moment, so the gap was recorded, and reagents waited for the
owner although nothing had been lost. That befell 7 of 32 workers on real processes. The simulator's owner ends every pause
unasked, so its random stories had not shown it.

The gap now waits for the search, for a majority that answers, or for a commit, whichever comes first.
