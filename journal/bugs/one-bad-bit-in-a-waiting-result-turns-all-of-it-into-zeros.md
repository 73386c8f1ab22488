# One bad bit in a waiting result turned all of it into zeros

- **Found by.** A model that tested failing disks.
- **How it showed.** A bit rotted in the first piece of a result that waited for room on the mirrors. All 40 MB were
  delivered as zeros.
- **Cause.** The files were hollow, and `restore` took a listing that it could not read for one that was never sealed.
- **Fix.** The files are whole until a quorum has their bytes, so the piece is sealed again. For an earlier release's
  holes, `restore` lays the archive out from the files' names and lengths, or else keeps the blob. See [holes after a
  quorum](../holes-after-a-quorum.md).
- **Cost.** None of its own.
- **Tests.** `testing/regressions/stress/one-bad-bit-in-a-waiting-result-turns-all-of-it-into-zeros.py`, and
  `a_damaged_listing_costs_only_its_own_piece`.
