# Four false messages of the client

Each has the script that is named, in `testing/regressions/client`.

**Left rows were called not left** (`repeated-leave-says-that-left-rows-are-not-left`). A repeated `batch --leave` sealed its requests
afresh, so the mirrors stored them again until the quota was full. An item's randomness now derives from its letter, which holds a secret,
and its lifetime counts from the request's making. A repeat therefore makes the same item, which a mirror confirms without storing it.
Going by the home's own note would be wrong once mirrors had lost the item. A repeat of only some rows makes other items, and at a
full quota now says that the job was left earlier.

**An end was forgotten in silence** (`run-that-cannot-lock-its-home-forgets-the-end-in-silence`). Closing skipped its saving when another
process held the home. It now warns if that leaves news of a job unsaved, in Python too.

**A download was called stalled while it wrote files** (`fetch-of-many-files-is-called-stalled`). Progress was reported after each write,
and one write can make thousands of files. A write that is under way now counts as progress.

**A reader was told that a shared job was not there** (`reader-is-told-that-a-shared-job-is-not-there`), and advised to cancel its key.
Only a reagent's key leads to a colleague's job, since the reader may yet use any other. The error now says so, and how to find the ID.
