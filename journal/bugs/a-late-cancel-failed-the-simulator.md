# A late cancel failed a check of the simulator

**Found by** seed 7006241 at 3df5ca70: "after 8 days, node 0 keeps what was left".

**Cause.** The worker answered a left cancel, and the mirrors dropped it. The same item reached them again 3.6 s later. The worker was idle, asked its
mirrors nothing, and was switched off. A cancel stays until its worker has read it, since an accepted job never expires. So the mirrors were right,
and the check, that nothing at all is left after 8 days, was wrong.

**Fix.** The check now demands that no request or input is left after 8 days, and that nothing at all is once the worker has run again.
