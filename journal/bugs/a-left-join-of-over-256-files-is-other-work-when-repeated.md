# A join of over 256 files was other work once its left sources had been accepted

**Found by** a model that tested 0.6.0.

**How it showed.** A join that had been left beside one of its sources succeeded. A repeat of its sheet gave `conflict` if it had a key, and ran it again if not.

**Cause.** Such a request lists its left sources last, and its content was hashed in that order.

**Fix.** The content sorts them by worker and file. That is the order of any other large join, so only the digests of mixed ones change.

**Cost.** A mixed join that 0.6.0 has already dropped keeps its old digest, and a repeat is a conflict.

**Test.** `client/a-left-join-of-over-256-files-is-other-work-when-repeated`.
