# A tight disk stalled a result for good

- **Found by.** A model that reviewed the fix for [holes](../holes-after-a-quorum.md), before any release had it.
- **How it showed.** With 34 MiB beside a result of 250 MB, the upload stopped a third of the way.
- **Cause.** A chunk failed for lack of room. Later chunks took each block that came free, and nothing past the first
  could be given back.
- **Fix.** No chunk is begun while an earlier one has failed, and that is tried again at each release.
- **Cost.** Once a disk has been full, its result is sealed one chunk at a time.
- **Tests.** `testing/regressions/results/a-tight-disk-stalls-a-result-for-good.py`.
