# `worker retire` succeeded while results were only on the old mirrors

**Found by** a model that followed the operator's guides.

**How it showed.** A worker was rebuilt on a slow line, moved to new mirrors and retired within 2 s. The old mirrors were discarded, and a reagent's result went with them.

**Cause.** The proof waited only for blobs that were short of copies *and whole on this disk*.

**Fix.** It waits for every short blob, unless a quorum, every former member and this disk all say that they have no piece of it. "Short and recoverable" would miss a
segment that lacks only dead bytes, and "any short blob" would wait for ever for one that is nowhere.

**Cost.** A result that has lost some of its pieces for good makes `retire` and `stop --wait` fail until it is deleted.

**Tests.** `a_stop_waits_for_a_result_that_only_former_members_have`. Each story in its file now checks that a success leaves every owed blob on a majority of the members.
`testing/regressions/operator/retire-succeeds-while-a-rebuilt-workers-results-are-only-on-its-old-mirrors.py`.
