# A tree's folder was kept with holes in its files

**Found by** seeds 52004706, 52019866 and 52036926, at 46fe29b6. A model traced them, and found the other gaps by reading.

**How it showed.** A backup was made while a signed tree's folder was turning into segments, and was restored after the journal had forgotten the job.
The start set the folder aside with its holes, and swept away the segments that had those bytes. `worker kept` offered the files as the task's output.

**Cause.** Nothing could fill a tree's holes, since only the process that made them knew which chunk belonged where. The first guess was the commit that goes on
with a tree's copy after a restart. None of the three seeds reaches that code, but it had the same lack, and these gaps:

| Gap | Effect |
|---|---|
| It relied on tables that are never synced, and could not make the manifest's segment. | A result could stay on its mirrors alone. |
| After any fault it left the rest to the mirrors, and deleted the folder. | With one mirror, a result of over 20 GiB was on one disk for a while. |
| A chunk became a hole although a piece that it shares with a deleted file was not on this disk. | Those bytes were only on the mirrors. |

**Fix.** The plan is synced before its tree is recorded. It has the listing, each chunk's hash and the tables, so the folder can make any segment, and the segments
can fill the folder. Beside one holder, the folder stays until the disk has its copy. A folder whose holes cannot be filled is called `incomplete`.

| Option | Verdict |
|---|---|
| Delete any folder that has a tree's mark, since an outcome once held all of it. | Right only if the journal says that the result was deleted. After a gap, it may be all that is left. |
| Read the places from the outcome's manifest. | The journal may have forgotten the outcome, and a tight disk may have evicted the manifest. |
| Keep the plan in the job's folder, so that it goes with the holes. | A new file there changes the fingerprint by which a shim vouches for the output. |
| Sync every folder before its tree is signed. | The shim does so for reagents and for runs of 5 s or more. For the rest it would hold the result back, to guard against a power cut together with two lost disks. |

**Tests.** `crates/worker/tests/blobs/holes.rs`, those in `machine/packing/resuming.rs`, and three stories from `a_backup_of_a_folder_with_holes_is_set_aside_whole` on.
No test has a result of over 20 GiB. Its outflow and its retries are tested apart, and the step between them is only read.
