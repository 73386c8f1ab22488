# A quick repair delays an unpacking

**Found by** `rot_in_every_copy_is_repaired_from_the_others`, which failed once on a busy machine with "they cannot be read".

**Cause**, from reading the code. An unpacking that meets damage is repeated if its blob lacks pieces. The repair can end while the failed one is still
clearing its folder. The job then waited for a timer, with a false reason.

**Fix.** The blob remembers that it has lacked pieces since the unpacking began. The failure was not reproduced.
