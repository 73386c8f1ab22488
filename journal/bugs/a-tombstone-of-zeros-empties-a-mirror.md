# A tombstone of zeros made a mirror give up its whole store

**Found by** a model that asked what a lying source could send to a fill. Release 0.4.0 has the same code.

**How it showed.** Any party with a place on a mirror could append an entry whose result, or release, had a tombstone of 16 zeros.
The next read, scrub or restart took that for damage. The mirror then set every worker's journal aside and took a new address,
and so did each other mirror that was sent the entry.

**Cause.** Zeros in a cell mean that it has not been erased. The mirror stored what it could not read back. The fuzz target for
parcels made an exception for just this case, and no longer does.

**Fix.** Such a parcel is rejected, and such a release is ignored.

**Test.** `a_tombstone_of_zeros_does_not_pass_for_damage_of_the_store`, in the mirror's tests.
