# Workers remember a sheet's rows

## The problem
A row without a key was known only to its home. So the home gained guard after guard against losing that knowledge:
[names for contents](names-for-contents.md), copies, manifests, lists of sent rows, an extended attribute, and files dated ten years ahead.
Each had another hole. A model then tried [six harms](bugs/a-harmed-home-runs-a-sheets-rows-again.md) on 0.5.0, and all six ran every row twice.
In those the files are simply absent, so no guard inside the home can help.

## Options
| Option | Outcome |
|---|---|
| One more guard in the home | Not built. A second machine or a whole restore leaves no trace to check. |
| A file for each request, as in maildir | Not built. It rewrites the outbox, and helps with none of the six. |
| A key that is derived from the row | Tried as a prototype, and each of the six ran once. But next week's plate silently gets this week's control, and rows would fill the key ledger, which then refuses reagents. |
| Only the row's newest job, in a table of its own | Dropped on paper. After a restore, Monday's plate could only be offered Tuesday's control. |
| A strict compare-and-swap on the row's newest job | Dropped on paper. Two plates that are left with one control, or a rerun whose job before was refused, would conflict for no reason. |
| A table of each row's jobs, by row and by sheet | Built. |

## The design
A request carries two names of its row, a digest of its sheet, and a rule. [The specification](../docs/spec/protocol.md#rows) has them.

- **The worker decides.** The same sheet gets an alias, and another sheet a conflict. So requests that race, or were left, need no question first.
- **The client asks first, if it can.** Otherwise the user would be asked to choose only after the other rows had run, and `--again` would
  then run those twice.
- **The home still chooses among the jobs that it knows,** since only it can tell a corrected plate from another one. The worker's word
  counts for a job that no recorded run accounts for.
- **`--again` names the job before.** A sheet's row gets one successor to each job. The loser gets a conflict and no alias: a home with an old
  backup would otherwise be given last week's rerun as if it were new. Running the sheet without `--again` then collects the winner's jobs.
- **A name is no proof of content.** The worker also compares the work. So a stolen key cannot plant a job under a row's name, and a row whose
  source's key now names another job is new work.
- **A row outlasts its job.** Its record keeps the outcome's summary, since an alias to a dropped job would otherwise be waited on for ever.
  Compaction carries it until `max_rows` newer ones exist.

[A review](review-of-the-twenty-fixes-3.md) then added three rules. A rerun keeps the names under which it was begun, even if the sheet is edited. The
home's jobs settle only a sheet that it has run just as it is. And another plate's job gives way to one that the worker has for this very sheet.

`repair` now lists each worker's jobs, and saves those that the home lacks. That covers the tools that cut a file in place.

## What went, and what stayed
Nothing writes the attribute or dates a file ahead. The attribute that 0.5.0 left is still read, and the lists of sent rows are still kept for
requests that name no row, since no worker knows those. Manifests and copies stay: they keep the list of jobs whole, pending requests included.

## Costs
None of these was timed. A sheet with keyless rows takes one more round trip for each 1,024 rows on a worker. Each such job adds a record of about
150 bytes to the entry that accepts it, and four or five entries of 32 bytes to an index in memory. Other jobs cost one lookup when they are dropped.

## Limits
- A row that 0.5.0 sent or accepted is known only to its home. An upgraded worker could make rows of the jobs that it still keeps. That is not built:
  it would serve for one week, and could not tell 0.5.0's rows from its single jobs.
- A worker forgets a row once its job is dropped and `max_rows` newer ones have come, from any user, or when it loses its journal and its mirrors.
- A row is known on one worker. Changing the sheet's `worker` makes it new work, as before.
- Single jobs without a key are still separate requests.
- After a harm, `--resume` on an edited sheet gives a row its newest job, which may be another plate's. The worker cannot tell which sheets are versions of each other.
- Files that 0.5.0 dated ahead keep their dates.

## What the checks found
The simulator's checker took any expired success that nobody had collected for a loss, since only keyed jobs had summaries. It now holds a row
to its retention, like any job without a key.
