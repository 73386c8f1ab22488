# A worker refuses a cancel and then accepts it

- **Found by.** A model that tested the core. Release 0.3.0 does not have it.
- **How it showed.** After a grant was renewed, a cancel by key was both sent and left. The sent copy was refused and the
  left one accepted, and the home reported a `contradiction` for good.
- **Cause.** Only a copy that had been fetched from the mirrors was judged under the user's present grant.
- **Fix.** Every cancel by key is.
- **Test.** `testing/regressions/core/refused-cancel-is-then-accepted.py`, and the mutant
  `only-a-left-cancel-takes-a-later-grant`.
