# Many tiny output files fail a reagent

**Found by** the model that fixed [small input files](small-input-files-take-a-runs-room.md), and reproduced on real
processes by another.

**How it shows.** A task wrote 40,000 files of 100 bytes, which took 160 MB. Its next run started with 120 MB free, met
a full disk, and spent its key.

**Cause.** Without `reserve`, a result's room is guessed from the length of earlier archives, and not from their blocks.

**Open.** Packing could count the blocks, as unpacking does.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `results/many-tiny-output-files-fail-a-reagent.py`
