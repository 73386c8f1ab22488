# A power cut while any job is being accepted pauses a running one-slot task until its owner acts, although it has no `pause_on_interrupt`

**Open.** Found by a model that tested the real programs. `testing/regressions/known/a-power-cut-in-a-commit-pauses-an-instrument.py` shows it.

**What a user does.** A reagent runs, another is queued, and a third is submitted. The workstation loses power after the mirrors have synced that entry, and before it has.
The script widens that moment by delaying the worker's syncs, and keeps only what had reached its disk.

**What they see.** After the start, the queued reagent stays `accepted`, "waiting for the worker's owner to resume the task". The log says that the first job "may still be
running under another copy of this worker". The guide says that after a power cut "the other queued jobs run".

**How often.** 3 of 3. With no commit under way (the control), the queue runs, 2 of 2.

**The cause.** A start that fetched any entry from its mirrors is taken for a possible copy, so crates/worker/src/machine/pauses.rs pauses each `slots = 1` task whose job is gone.

**A lead for the fix.** As listed: skip the pause if the folder is the same, and the fetched entries are of this disk's own term and no more than one commit.
