# Room for a worker's own copy

## The problem

A job's promise ends with its outcome, but a tree's copy on the worker's disk is written after that. Three [scripts](bugs/deleted-scratch-comes-back-and-ruins-a-running-reagent.md)
showed that copy taking a running reagent's reserve.

## The options

These were weighed by reading. Only the last was built.

| Option | Why not |
|---|---|
| Seal segments with many dead bytes anew | It sends bytes twice, and does nothing for links or restarts. |
| Count what each hole frees | Snapshots and links keep those blocks, and nothing says so. |
| Let a copy take whatever the disk has gained since it began | A neighbour's deleted scratch looks just the same, and that neighbour may want it back. |
| Promise every copy its room | One that never fits stops every job. |
| **An allowance: measured free room, less all promises** | Chosen. |

## The rule

`Space` makes each `Allowance`, and every writer of a copy needs one.

| Writer | How it keeps to it | The margin |
|---|---|---|
| A refill from the folder | It measures the disk before each write of 4 MiB, and stops if less than `keep_free` would remain. On a tight disk it frees each chunk at once. All that it might write is owed to it meanwhile, so no new promise overlaps. | It may borrow some, since a chunk is written before its blocks come back. It leaves what small jobs need, or half beside one holder. |
| A repair from the mirrors | The blob store admits whole blobs up to the allowance's bytes, and reports them. They are owed their room until they are here. No allowance is given while a folder is still giving. | It leaves all, or half beside one holder. |

At first every refill could borrow half of the margin. The simulator showed that linked files never give that back, so small jobs then waited for the neighbour's end.

A waiting copy counts as short. It is owed room only if it is a job's input, or the second copy beside one holder.

A running job's promise stays whole whatever it has written, since it may delete that and write again. So a copy can wait although everything would have fitted.
