# A steady writer by full paths succeeded in a moved folder

- **Found by.** A model that reviewed the fixes to the runner.
- **How it showed.** A task appended by a full path every few milliseconds, and ignored errors. After a rename of the
  worker's folder it succeeded without its later cycles.
- **Cause.** A write after the move shows that a task uses relative paths. The move was dated by the last look before
  it, so a write just before the move counted.
- **Fix.** A write counts from a second after the first look that found the name gone.
- **Cost.** A task whose last write comes within about two seconds after a rename is `interrupted`, unless it lists `outputs`.
- **Test.** `testing/regressions/runner/steady-writer-by-full-paths-succeeds-in-a-moved-folder.py`.
