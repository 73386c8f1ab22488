# A left cancel by key waited for anybody's left upload

- **Found by.** A model that reviewed the fixes to the worker. No release has it.
- **How it showed.** One user gave up a left upload. Another's left cancel of a colleague's key then stayed `pending`, and
  killed an analysis that she made later.
- **Cause.** [Such a cancel](left-cancel-by-key-misses-an-analysis.md) waited until every left wish was decided.
- **Fix.** It waits only for its user's left requests with that key, which it cancels at once.
- **Test.** `testing/regressions/core/deferred-cancel-waits-for-anybodys-upload-and-kills-a-later-run.py`.
