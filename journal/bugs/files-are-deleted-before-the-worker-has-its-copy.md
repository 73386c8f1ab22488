# A tree's files were deleted before the worker had its own copy

**Found by** seed 70003086, at 063ef710. A model traced it. No release had this path.

**How it showed.** Most of a job's output left while it ran, and one file could not be delivered. Two mirrors were wiped 0.4 s after the outcome, and the result was on no disk,
although the worker's was sound. The first guess was the power cut that came just before, since a short job's folder is not synced. That played no part: the files were gone by then.

**Cause.** A folder that has more than its result is set aside before the outcome, without the delivered files. Early segments have no copy on the worker, and are normally made
from those files after the outcome. So the worker had to fetch them back, and until then the result was on two disks in place of three.

**Fix.** Such a job makes its copies first, as one beside a single mirror does. It begins once a quorum has every segment, so the output is on the disk twice only briefly.

| Option | Verdict |
|---|---|
| Set the folder aside with all its files. | The copy would then take the room twice until the owner came, and on a tight disk its repair would fill the disk. |
| Wait for room for the copies. | A result of over half the disk might never end. |
| Sign first, turn the folder into the copies, and set the rest aside last. | It needs no room, but a start would have to finish that work. It was not built. |

**What is left.** If the copies do not fit beside the files, they still come back from the mirrors after the outcome.

**Tests.** `a_tree_whose_folder_is_set_aside_is_on_the_worker_before_its_outcome` and its mutant, and `segments/files-are-deleted-before-the-worker-has-its-copy.py`. The seed and its checker are unchanged.
