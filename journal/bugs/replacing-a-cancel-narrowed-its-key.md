# An analysis that replaced a cancel took the key from the whole worker

A cancel of an unused key spends it for every user of the worker. When `--replace` put an analysis in that cancel's place, the key became its
user's alone. Another user's cancel could then spend it for the whole worker again, so two signed answers each claimed the one reagent.

**Cause.** `make_way` made an exception for cancels, because a cancel names no task.

**Fix.** The exception is gone: a replacement keeps the scope of the job that it replaces.

**Test.** The simulator's seeds 1084 and 1290, which CI runs, both failed with "each had the one reagent".
