# Bringing back the parked work

## The problem

Pools, trees of segments, cached inputs, sets of cancels, `--replace` and three hosts were parked at b4be42c8, while two rounds of fixes changed the
code under them. A trial merge passed nearly every test, and still signed zeros as a success and ran a pool's job twice. The new paths skipped rules
that had been added since.

## Options

| Option | Outcome |
|---|---|
| Write the features again on the present code | Not tried. It is 39,000 lines, most of which worked. |
| Merge one feature at a time | Tried earlier, crudely. Only the speed work came out alone, and seventeen files serve four or more features. |
| Merge it whole, and then mend each rule where the two copies of its logic meet | Chosen. 184 files were in conflict. |

Three second copies went. A blob and a tree need [one proof](one-proof-of-output.md) that the output was read whole. A member's child passes the
admission of a user's job. Each member of a set of cancels is also a cancel of its own.

## What showed each bug

Models found all of these, and none was in a release. The list of rules from the trial led to most of the fixes, but it missed these.

| Bug | Shown by |
|---|---|
| [No deleted blob ever left its mirrors](bugs/a-merge-kept-deleted-results-on-mirrors.md), through a hunk that was resolved wrongly | The simulator |
| No standby could take over from a dead host | The simulator |
| [A pool moved a job that a member's clone had run](bugs/a-pool-moved-a-job-that-a-members-clone-had-run.md) | Reading against the rules for gaps, and then a story |
| [A pool's keys did not count for the fleet](bugs/a-pools-keys-did-not-count-for-the-fleet.md) | Reading, and then a script |
| `--replace` ran a reagent twice in three ways, and a replacement ran against its cancel in two | A second reader, and a seed that one of those fixes broke |
| A restart deleted the folder of a tree that the worker had yet to copy | [A second reader](review-of-trees-and-spools.md) |

A wrong guess was that a child needs a hold of its own after a gap. The gate had since come to read the request's key, which covers it.

Two of the parked scripts gave one key to two workers, which is now refused. Each step there has a key of its own, and their assertions are unchanged.

## Not done

Most mutants have not been run since the merge. The scripts about output were run with results as trees, and those about cancels as sets, but
there is no switch that runs them through a pool. No result of terabytes, and no pool of 50 machines, was measured again.
