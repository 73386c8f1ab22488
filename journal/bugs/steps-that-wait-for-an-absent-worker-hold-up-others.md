# Steps that waited for an absent worker held up others

- **Found by.** A model that tested results.
- **How it showed.** A step whose sources were all at hand did not start, on an idle worker.
- **Cause.** Steps shared a line if their first source's worker was the same, and those that had to ask an absent second lender again kept
  all its turns.
- **Fix.** A line is named for all of its steps' lenders.
- **Tests.** `results/steps-that-wait-for-an-absent-worker-hold-up-others.py`.
- **Cost.** A user may have more lines, each with its own 64 turns.
