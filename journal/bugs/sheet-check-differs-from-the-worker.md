# A sheet's check disagreed with the worker

**Found by** models that tested the client and the promises.

**How it showed.** It passed one lower-case key for two tasks, a key with a Cyrillic letter, and a file that did not
match its pattern, and the other rows ran. It refused two rows that differed only by a default written out.

**Cause.** It had its own, shorter, copies of the worker's rules.

**Fix.** It calls the worker's checks of keys and values, looks a key up with its case kept as well as folded, and
compares rows with their defaults filled in.

**Tests.** `testing/regressions/client/one-key-for-two-tasks-passes-the-check.py`,
`testing/regressions/client/check-passes-rows-that-are-refused.py`, and
`testing/regressions/promises/a-sheet-takes-a-written-default-for-other-work.py`.
