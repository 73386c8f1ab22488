# A released step failed after `--replace`

**Found by** a model that tested the known issues.

**How it showed.** The step's key was spent, and it never started.

**Cause.** The source's worker refused the replaced key's permit, and a release brought no new one.

**Fix.** A release or a repeat carries the new key's permits, which are journalled. The source's worker lets a replaced
key's permit wait for 7 days, so the order of the replacements does not matter.

**Cost.** A new record, and a field in `release`. A step that nobody releases fails 7 days later than it did.

**Tests.** `testing/regressions/promises/a-step-fails-after-replace.py`.
