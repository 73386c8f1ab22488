# A link at a moved worker's old place lost its run folder

- **Found by.** A model that tested field conditions.
- **How it showed.** After `mv /srv /data && ln -s /data /srv`, the second start went to `w.jobs2`, and a finished run
  was `interrupted` with no files.
- **Cause.** Paths were compared as text, so the run folder was moved into itself, which deleted its marker.
- **Fix.** Folders are compared by device and inode. A marker goes only when nothing else is left. A start, `kept` and
  `retire` also find a run folder that has lost its marker, by its name.
- **Cost.** None.
- **Tests.** `testing/regressions/field/a-link-at-a-moved-workers-old-place-loses-its-run-folder.py`, and
  `runner/a-worker-is-moved-at-every-step-of-a-run.py`.
