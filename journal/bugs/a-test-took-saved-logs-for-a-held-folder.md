# A test took saved logs for a folder that was handed on

- **Found by.** CI on a loaded machine.
- **How it showed.** `a_folder_that_a_service_holds_is_never_handed_on` failed, since a job's output was not in memory.
- **Cause.** The test was wrong. It used output in memory to show that a job had no files. But the shim saves the logs
  of any job that still runs 200 ms after its first output, as a short one can under load.
- **Fix.** The test checks that the result has no files, wherever the logs are. Every fifth job now lasts long enough to
  have its logs saved, so both ways are always checked.
- **Test.** That one, in `crates/runner/tests/processes`.
