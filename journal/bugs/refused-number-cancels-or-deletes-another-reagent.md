# `cancel w/40.000` killed the job of the reagent `40`

- **Found by.** A model that tested the core.
- **How it showed.** `40.000` was refused as a new key, since it may be 40,000. A `cancel` under that spelling killed the
  running reagent `40`, and a `delete` gave up its result.
- **Cause.** Only a request to run had [that check](ambiguous-number-gets-anothers-success.md).
- **Fix.** Unless the job was made with that spelling, the cancel gets a conflict, and a lookup gives `ambiguous_job`.
- **Test.** `testing/regressions/core/refused-number-cancels-or-deletes-another-reagent.py`.
