# A terminated compressor left an empty file in a success

**Found by** a model that tested the known bugs.

**How it showed.** An outsider sent SIGTERM to the `xz` of `acquire > >(xz > reads.xz)`, a second after the command's
exit. The job succeeded with none of its data.

**Cause.** Any polite signal within `stop_grace` of the command's exit counted as the task's own.

**Fix.** A look at open files may now withhold a success, though it never grants one. No stop is excused for a process
that read a pipe and wrote a file of the result, unless the signal was already pending at the look. The outcome names
any other writer whose stop is excused. Likewise, a job fails if the shim stops a daemon that has one of its `outputs`
open for writing.

**Cost.** A task that stops such a filter itself may have to `wait` for it. A daemon that only inherited a file of
`outputs` needs its own redirection.

**Tests.** `each_ending_succeeds_only_if_its_work_is_whole`, and
`testing/regressions/known/a-terminated-compressor-succeeds-with-an-empty-file.py`.
