# A full mirror took a log that it could not write

**Found by** seed 70042687, which a model traced.

**How it showed.** A mirror on a full disk fell silent for good. After another node had rebooted, its worker could not
start, since that needs every mirror's word. Nothing was lost.

**Cause.** The mirror had fallen behind the worker's trims, so it was sent the log anew. It counted the old log's bytes
as free, although the disk gets those back only after the new one is written. The write spent the reserve and still
failed. Every answer to that worker waited behind it, and so did the checkpoint that would have freed the old log.
An append has at most 252 KiB and the real reserve 2 MiB, so outside the simulator most of that must be spent already.

**Fix.** Such an append is answered "full" unless the disk and the reserve can take it. It may still use the whole
reserve, since it frees room once it is written.

**Test.** `a_full_mirror_takes_no_new_log_that_it_cannot_write`, and the mutant `old-log-is-counted-as-free-room`.
