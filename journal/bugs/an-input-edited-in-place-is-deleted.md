# An input that the task edited in place was deleted

- **Found by.** A model that tested the runner.
- **How it showed.** A task overwrote a field and put the file's time back. The edit was in no result.
- **Cause.** An input counted as unchanged by its inode, length and modification time.
- **Fix.** Inputs are hashed before the start. One is deleted only if its change time, which no task can set, or else
  its hash is the same. The change time alone would return a large input after a `chmod` or a hard link.
- **Cost.** Inputs are read once before the start, and again at the end if they were touched or had just been unpacked.
  The list has two more optional fields. A salvage from an earlier release's list returns the inputs.
- **Tests.** `an_input_comes_back_exactly_if_its_bytes_changed` in `crates/runner/tests/processes`,
  `testing/regressions/runner/input-edited-in-place-is-dropped.py`.
