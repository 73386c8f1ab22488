# A pointer counted as a copy of a small result

**Found by** a model that tested the core.

**How it showed.** One holder was down while compaction carried a result. With the worker's disk and the other holder's
lost, the result was signed `lost`, and the recovery erased the last copy. And if a holder was down for a deposit, a
finished job could not be collected from two of three mirrors.

**Cause.** An entry that carries or deposits a result only points at it. The witness confirmed such entries without
having the bytes. A recovery then asked only the mirrors that had the carrying entry.

**Fix.** A mirror refuses an uncommitted entry that points at results which it lacks, and the worker sends them. A
recovery searches a lagging mirror's log by digest, which also covers what 0.3.0 has stored. See
[the design](../pointers-and-copies.md).

**Cost.** These entries reach the witness in a datagram of their own, a second later. A result is sent once more if its
witness has since become a holder. `Append` has a new field, and there is a new answer.

**Tests.** `crates/journal/tests/journal/pointers.rs`; the stories `a_witness_that_stands_in_during_a_compaction…` and
`a_holder_that_missed_a_compaction…`; `testing/regressions/core/compacted-result-lost-with-one-holder.py` and
`two-mirrors-cannot-serve-a-finished-job.py`.
