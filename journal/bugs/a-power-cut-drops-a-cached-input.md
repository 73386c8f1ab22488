# A power cut dropped a cached input

**Found by** seed 70041005, which a model traced.

**How it showed.** After the worker's power was cut, a client had to upload a finished job's reference again. The inputs
of unfinished jobs were never at risk, since the journal names those.

**Cause.** An empty file marks a blob as an upload, and a start deletes any blob that has neither that mark nor a job.
The mark relied on the sync of the folder that comes with the first piece. Another thread writes that piece, and could
come first.

**Fix.** A mark that comes second syncs the folder itself. A sync for every mark would double what a sheet of small
inputs pays for them.

**Test.** `a_cached_input_outlives_a_power_cut`, and the mutant `late-mark-of-an-upload-is-not-synced`.
