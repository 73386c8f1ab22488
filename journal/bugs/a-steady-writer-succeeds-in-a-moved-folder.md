# A steady writer by full paths succeeded in a moved folder

- **Found by.** A model that reviewed the fixes to the runner.
- **How it showed.** A task appended by a full path every few milliseconds, and ignored errors. After a rename of the
  worker's folder it succeeded without its later cycles.
- **Cause.** A write after the move shows that a task uses relative paths. The move was dated by the last look before
  it, so a write just before the move counted.
- **Fix.** At first a write counted only from a second after the move. Now
  [every rename interrupts the job](a-job-can-succeed-with-its-output-cut-short.md), and that rule is deleted.
- **Test.** `testing/regressions/runner/steady-writer-by-full-paths-succeeds-in-a-moved-folder.py`.
