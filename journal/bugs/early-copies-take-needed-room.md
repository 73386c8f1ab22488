# Early copies took room that files needed

`testing/regressions/segments/early-copies-take-needed-room.py` has three cases, which all failed before.

## On the worker

A run's sealed copies could take half of the spare disk, and gave way at the worker's next look. An instrument that preallocates a
file does not wait for that look, and a worker that is off makes none. So 900 MB did not fit on a disk of 1,000 MiB, and the reagent
was lost.

Lowering that share to a sixteenth only narrowed the bug, as `segments/a-run-needs-the-last-of-its-disk.py` showed. Any copy on the task's
disk has that risk, so [there is now none](../streamed-segments.md).

## On the user's machine

An early segment is deleted only once all its files are written, while the rest of the result is already arriving. So a disk that
would just hold the result filled up, and each repeat met the same segments. A download that lacks room now deletes them, and goes on
from the mirrors.

Python's `fetch` also left early segments in the folder for good if the result turned out small. `python/tests/test_jobs.py` has that case.
