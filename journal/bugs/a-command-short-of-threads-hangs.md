# A command that was short of threads hung past `--wait`

**Found by** a model that tested the relay.

**How it showed.** At its limit on processes, `run --out --wait 3s` still ran 40 s later.

**Cause.** The bulk link kept the only thread of the pool for files, and work waited without a limit for another.

**Fix.** The bulk link has a thread of its own, or else shares its caller's. A command with no thread at all does its
file work itself.

**Cost.** With no thread at all, a wait for a locked home is not ended by `--wait`.

**Tests.** `a_command_with_no_thread_does_the_work_itself`, `a_client_that_can_start_no_thread_does_its_work_without`,
`testing/regressions/relay/wait-is-ignored-when-no-thread-can-start.py`.
