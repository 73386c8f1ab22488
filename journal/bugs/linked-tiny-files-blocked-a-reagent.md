# A result of many links blocked its task for good

**Found by** a model that reviewed the fixes to the runner. No release had it.

**How it showed.** A reagent's result had 30,000 hard links to one tiny file. The task's next job waited for 117 MiB on
an empty disk of 100 MiB.

**Cause.** [The guess at a result's blocks](many-tiny-output-files-fail-a-reagent.md) gave each name a block.

**Fix.** A file's further names, and symbolic links, count 512 bytes each, as empty files do. The blocks that `stat` reports
were not used, since some file systems report them late.

**Cost.** The survey of a result of many tiny files opens each once more.

**Test.** `testing/regressions/results/linked-tiny-files-block-a-reagent-for-good.py`.
