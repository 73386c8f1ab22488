# A damaged cache failed a new job

If a cached input was damaged or deleted on both the worker and its mirrors, the next job that named it was accepted, and failed
with "bad inputs", although its client had the file. The task did not start, but the key was spent. If a mirror knew that it had no
copy, the request could instead be refused as `bad_parameters`.

The receipt rested on a file's name, and its bytes were first read when the job unpacked them. By then the client had deleted its
sealed copy.

A worker now reads each cached segment before it answers an upload, and asks the user for whatever is bad. So does a mirror before a
tray adopts one, since a confirmed `--leave` lets the user go too. That costs one more read with a checksum. Requests share it for a
minute while the segment stays pinned, so a sheet does not pay it for every row.

`testing/regressions/inputs/a-damaged-cache-fails-a-new-job.py` has five cases, of which four failed before.
