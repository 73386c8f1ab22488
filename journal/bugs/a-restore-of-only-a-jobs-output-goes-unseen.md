# A restore of only a running job's output goes unseen (open)

**Found by** a model, on real processes.

**How it shows.** Somebody backs up the run folder while a job runs, and later puts back that job's `out`, or a file in it, and nothing above.
The job succeeds with the older bytes. 0.4.0 called it `interrupted` if the restore kept the files' times.

**Cause.** The counter and the link that show a restore lie outside `out`.

**What was mended.** A restore of the job's whole folder, or of all but the counter, went unseen too. The link shows those.

**Why the rest is hard.** A task that saves its own folder and later goes back to that checkpoint makes the same calls on the same files, and must
succeed. Any mark in or on `out` would travel with its copy too. A mark that is a file would also make the folder not empty, and one that changes
the folder's times fails a task's `tar`. Linux does not tell an ordinary account who wrote a file, and a service such as Docker may rightly write there
from outside. 0.4.0 guessed from whether a backup had been reading, and so interrupted sound runs.

**Tests.** In `testing/regressions/runner/`: `restore-of-a-jobs-folder-without-the-counter-succeeds.py`, which has the checkpoint too, and
`restore-of-only-a-jobs-output-succeeds.py`, which is expected to fail.
