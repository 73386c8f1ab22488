# A step got part of a linked folder, and succeeded

**Found by** a model that tested sheets and pipelines.

**How it showed.** It merged one lane of three.

**Cause.** A link that another path had passed through counted as followed.

**Fix.** Every link in a folder is followed. Each folder is still opened once, which ends circles.

**Test.** `testing/regressions/results/a-step-gets-part-of-a-linked-folder-and-succeeds.py`.
