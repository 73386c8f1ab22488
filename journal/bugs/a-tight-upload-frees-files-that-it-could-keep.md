# A tight upload freed files that it could keep

**Found by** a model that [tried to refute a limit](../review-of-one-node-down.md#the-limits).

**How it showed.** A result did not fit on its worker's disk twice. Halfway through the upload, the worker's folder and its three mirrors were restored. The job ended `interrupted` without its file.

**Cause.** A tight disk made the result one blob, whose files give their blocks back as a quorum gets them. A tree keeps its files until the outcome, and lets its sealed copies make way.

**Fix.** With two holders, such a result is a tree. That also needs less room: with 12 or 6 MiB free beside 96 MiB of output, it was saved within 3 s, where the blob had not ended after 40 s. Each is one run.

**What is left.** It is still one blob beside one mirror, and for a client of 0.5.0. So is that of a job which is interrupted or has undeliverable output, unless some has left early. That folder cannot
turn into the copies after the outcome, so a tree would leave the worker with none for a while.

**Tests.** `files_that_do_not_fit_twice_stay_whole_while_they_are_sent` and its mutant, and `results/a-tight-upload-frees-files-that-it-could-keep.py`.
The stories of sealing in place now send a request that takes no trees, or they would no longer reach that path. `a_hollow_folder_outlasts_a_restore_of_the_workers` then
missed one of its mutants, since the mirrors happened to be quick. It now also runs with mirrors that lag.

**It showed another fault.** With a tree in place of a blob, one case of `a_result_is_not_sent_again_after_the_relay_restarts` sent 40 pieces again, where 32 are allowed.
The first guess was that short gaps in many segments add up, but fetching those changed nothing. The worker had filled a window while its link was down. It now stops when the link does.
