# A keyed sheet that was turned to another worker ran on both

Only a reagent's key was kept from a second worker. Somebody whose analyses were waiting on one worker could send the
sheet to another with no warning, and every row ran twice.

`batch` and Python's `submit_many` now stop if the same key, task and values are open on a worker to which the set does not
give that key. A set that names both workers means both. Single jobs are left alone, since a loop that gives one key to
each worker looks just like a move.

Test: `client/open-keyed-rows-go-to-a-second-worker`.
