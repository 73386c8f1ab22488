# A review of trees, spools and cached inputs

A model that wrote none of this code read it for lost results, wrong successes, deletions on a guess and second runs, and found the bugs below.
No release had them. It found no wrong success and no second run.

| Finding | How it was shown | What became of it |
|---|---|---|
| A tree is signed before the worker has its own sealed copy. A restart before that copy is made deletes the job's folder, even if the mirrors have lost theirs. | On real programs, a confirmed result was lost while the worker's disk was sound. | A restart goes on with the copy. |
| An early download made the folder of `--out`, and its parents, with the mode 700. | `segments/an-early-download-makes-its-folder-private.py` | The client makes them as any download does. |
| A claim on the spool that could not be read counted as empty, so another process's sealed inputs could be deleted. | `a_claim_that_cannot_be_read_keeps_every_segment` | Nothing is deleted until all claims can be read. |
| With nodes of 0.5.0, a job whose output left early does not end. The manual also let laptops be upgraded before workers. | `limits/output-that-left-early-waits-for-upgraded-nodes.py` | The manual gives the order. |

## How the first was mended

Only the last of these was built.

| Option | Verdict |
|---|---|
| At a start, keep the folder if the mirrors lack the result. | It may have holes by then, which would pass for output, and the bytes of those holes lie in a sealed copy that is not whole. |
| Delete the folder only once the worker has fetched its copy. | A tight disk cannot hold both. |
| Sign only once the worker has its copy. | The user would wait for all the sealing that early delivery is meant to hide. |
| **Go on with the copy after a restart,** from the saved tables and whatever chunks the folder still has. | This is the mend. Chunks are found by their hashes, so no hole passes for one. The folder stays until a quorum has confirmed each segment, and is set aside if one is nowhere. It left gaps, which [a saved plan](bugs/a-trees-folder-is-kept-with-holes.md) closed. |

## What held on real programs

- A client of 0.5.0 calls a tree `unknown`, and does not collect it. A step on a worker of 0.5.0 whose source is a tree fails without starting, and spends its key.
- Jobs without keys that 0.5.0 had queued, saved or left with large inputs each ran once, although they were repeated after the upgrade.
- Three processes ran 75 jobs that shared one input, and deleted each result. None lacked its input.
- Eight trees were whole after two kills of the worker each, just after the task's exit.

## Changed tests

Two had become weaker, and are strict again. One asked for any copy of a parked upload on the mirrors, where it had asked for two. The other no longer noticed
an upload that was dropped by `Forget`.

The upgrade's script gives one pending request a lifetime of 7 days. With the default, its repeat with `--leave` is a second request, and the first keeps its sealed inputs
until it is answered. Release 0.5.0 does the same, so that change hides no new bug.
