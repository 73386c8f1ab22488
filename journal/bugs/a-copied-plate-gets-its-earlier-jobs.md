# A plate got another run's jobs

`batch` recognised a sheet without keys by its path, its text and samples of its input files. A plate that was copied to
another file system, or edited and moved back, got the jobs from before its `--again`. A second plate of one template got
the first one's job for a control with no input file, and exited with 0.

Rows are now [known by their content](../sample-sheets.md#rows-by-content), and paths choose no job.

Tests: `client/copied-plate-gets-its-jobs-from-before-again`, `client/edited-plate-that-returns-gets-older-jobs` and
`client/second-plate-of-a-template-gets-the-first-plates-control`.
