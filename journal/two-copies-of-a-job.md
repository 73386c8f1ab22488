# Two copies of a job

**Problem.** A worker that is moved during a run has two copies of the job. The import at a start let the destination win, and adoption let the
source win, but only with a handover. So three ordinary moves delivered the older copy and abandoned the whole one.

**Decision.** One function, in `crates/runner/src/copies.rs`, decides for both. The copy that matches a handover's fingerprint wins. Otherwise the one
with the newest file or shim's stamp wins, and then the larger. The loser goes to `worker kept`, unless it is no larger and stays in a folder that a worker still has.

| Option | Why not |
|---|---|
| The folder where the job ran wins | After a reboot, nothing in two copies says which that was. The newest file does, whichever way they were copied. |
| Delete the loser | A wrong guess would then cost data. Now it costs a look at `worker kept`. |
| Journal the run folder with each start | Not built. It changes a stored format, and the import comes before the journal is read. |

Every start, `worker kept` and `worker retire` search beside the worker for its run folders. A folder keeps its marker for as long as it holds anything.

## What is left

A run folder that is neither beside the worker nor named by its folder is not found. That takes a backup from before the run folder existed,
restored under another parent.
