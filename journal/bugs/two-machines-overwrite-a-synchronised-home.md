# Two machines overwrite a synchronised home (open)

Both append to an outbox file of the same name, and a tool that synchronises them keeps only the newer. The home then has
no trace of the other machine's requests. `batch` says that it resumes, and runs each row without a key again. Outside a
fleet, a reagent's key can go to a second worker. 0.4.0 does both too. A worker still refuses a key that it has spent.

The records of sheets are numbered in the same way, so they cannot serve to notice the loss. A fix needs files that only one
machine writes, for the outbox, its history and the sheets, and readers that merge them.

Test: `client/two-machines-overwrite-a-synchronised-home`.
