# A job was accepted although its inputs were being deleted

**Found by** the simulator's seed 81003358, which a model traced. It never showed on real processes.

**How it showed.** An upload was paused, evicted and resumed while the blob store lagged. Its job was accepted, and then blocked its queue. After a restart it had no inputs.

**Cause.** The `Kept` of the upload's first run counted for its second. The new `Expect` meanwhile waited for the file's removal, so `DropStrays` found the blob untracked.

**Fix.** Each run of an upload has a number, and only the last one's answer counts. `DropStrays` spares the blobs of calls that are waiting. It costs nothing.

**Test.** `a_resumed_upload_is_not_accepted_on_the_word_of_its_earlier_run` in the worker's stories.
