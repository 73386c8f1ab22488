# Many tiny output files fail a reagent

**Found by** the model that fixed [small input files](small-input-files-take-a-runs-room.md), and reproduced on real
processes by another.

**How it shows.** A task wrote 40,000 files of 100 bytes, which took 160 MB. Its next run started with 120 MB free, met
a full disk, and spent its key.

**Cause.** Without `reserve`, a result's room is guessed from the length of earlier archives, and not from their blocks.

**Fix.** The survey counts the blocks, as unpacking does, and a task's next job is promised as many.

Where that is more than the archive would be promised, it is also in the journal, since a restart recalls only the archives.

**Tests,** in `testing/regressions/results/`: `many-tiny-output-files-fail-a-reagent.py` and
`many-tiny-output-files-are-forgotten-at-a-restart.py`.
