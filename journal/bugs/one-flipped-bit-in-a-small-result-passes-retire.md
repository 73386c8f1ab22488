# One flipped bit still passes `worker retire` and the all-clear, if the result is a small one

**Open.** Found by a model that tested the real programs. `testing/regressions/results/one-flipped-bit-in-a-small-result-passes-retire.py` shows it.
ddc48bfc has it too. 7caef52e mended this only for large results.

**What a user does.** A reagent's result of 80 kB is uncollected, and one bit of it rots on one of its two holders. The lab retires the worker and throws its folder away.
The host waits for the all-clear, and replaces the other holder's disk.

**What they see.** Every step succeeds. After `worker recover`, `fetch` says `lost`.

**How often.** 3 of 3. With no flip (the control), 0 of 1. ddc48bfc: 1 of 1. A variant with six results lost nothing in 2 runs, and three results on ddc48bfc.

**The cause.** `reread` in crates/mirror/src/blobs/rereads.rs reads only blobs. For results of up to 96 KiB, `needs_this_disk` goes by each mirror's `lacks_from`, which comes from memory.
The holder finds the damage only later, and then sets its whole store aside.

**The same mistake elsewhere.** By the code, left inputs in trays are not read either.

**A lead for the fix.** Have the reread also check that worker's records in the store. Or send the witness every small result at each such stop.
