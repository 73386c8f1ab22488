# A job ran a shadowed program when the right one could not start

- **Found by.** A model that reviewed the fixes to the runner. No release had this.
- **How it showed.** The first `basecall` in `PATH` lost the right to run its interpreter. A reagent's job then
  succeeded by an older `basecall` further on.
- **Cause.** Since [the task's own process searches](a-hung-share-in-path-holds-a-job.md), every `EACCES` of `execve`
  was taken to mean a folder.
- **Fix.** After a failed `execve` the search goes on only if the candidate opens as a folder.
- **Test.** `testing/regressions/runner/path-falls-through-to-another-program.py`.
