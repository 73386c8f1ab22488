# A file's `pattern` was matched against `PARAMETER/NAME`

- **Found by.** A model that tested the runner.
- **How it showed.** `[A-Za-z0-9_]+\.fastq` refused every file, and `sample.*` on a parameter `sample` took any.
- **Cause.** The value that a client sends is the file's path among the inputs, and all of it was matched.
- **Fix.** A new request's file is matched by its name. At a start either form will do, so that no job which an earlier
  release accepted fails and spends its key.
- **Cost.** A pattern that was written to match the parameter's name too must be shortened.
- **Tests.** `a_files_pattern_is_on_its_name_but_an_earlier_releases_job_still_runs` in `crates/runner`, and
  `testing/regressions/runner/file-pattern-is-matched-with-the-parameters-name.py`.
