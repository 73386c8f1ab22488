# How a host's settings reach its pools

**The problem.** A pool read its host's `worker.toml` once, and [nothing reached it afterwards](bugs/a-pool-stays-on-the-mirrors-that-its-host-has-left.md). The options were weighed by reading.

| Option | Why not |
|---|---|
| The command line calls each pool's socket | SIGHUP would miss them, as would a declaration that is made during a recovery. |
| A reload restarts the pools | It would stall every sweep, and cause a takeover among three hosts. |
| Keep retention in the roster | It is a new feature, and does nothing for the mirrors. |
| **The host's shell hands each command on** | |

The host writes a pool's `worker.toml` from its settings in force, and not from its file, which may hold an edit that was refused. A pool's file therefore always wins over its journal.
The pool takes the file without waiting for a commit, since its mirrors may be the ones that are gone, and the host's journal has the same settings for the next start.

Three hosts may differ, and whichever takes over would otherwise drop results that another had promised. So such a pool keeps the greatest `retention`, `max_keys` and `max_rows` that it has had. The price is
that they cannot be lowered.
