# A worker whose folder was renamed said that its disk was full

- **Found by.** A model that reviewed the fixes to the runner, as a lead.
- **How it showed.** New jobs stayed `pending`, with that reason, until the folder had its name back.
- **Cause.** The worker measures its disk by the folder's name, and a disk that cannot be measured has no room.
- **Fix.** Waiting is right, so only the words changed. The answer to a request has one code for both causes, and its text
  now names both. `status` names the folder.
- **Test.** `testing/regressions/runner/renamed-worker-says-that-its-disk-is-full.py`.
