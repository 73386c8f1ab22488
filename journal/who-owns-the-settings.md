# Who owns a worker's settings

The journal holds the text of `worker.toml` and its includes, and so do the files. When they differ at a start, either
somebody edited the files or a backup brought them back.

| Rule | Why not |
|---|---|
| A file that differs from its applied copy wins (0.3.0). | A restored file is often edited, for a new token, and a backup may hold an unread edit. |
| A reload always wins. | The token is given by a reload while the worker starts. |
| An edit counts only if the applied text equals the journal's. | Written after the commit, the copy is stale in an outage. Written before, it is ahead after a crash. And an edit that was applied and then undone would come back from a backup. |
| **Count revisions.** Files win if their copy has seen the latest. | Chosen. A copy that is ahead is as good as an equal one. The term is compared first, since two copies of a worker can count apart. |

A stale file still decides any setting of the connection that was edited, since the worker reached its journal with it.
Included files are never written, as other workers may share them. While one is stale the applied copy holds
`worker.toml` alone, so that a restart takes an edit of that file, and none of theirs.

The runner is made before the journal is read. Making it later would have put a gap into every start, so the rare start
that needs another runner replaces its process instead.

For an edit that a restart applies, keeping the old settings until `--force` was rejected: a withdrawn task would go on
running. The new settings apply, and only the jobs that they would fail wait.

A first version held back the answer to every reload until its commit. That broke `worker mirrors --use-relay` on a
worker that waits for a dead mirror, which a test of the commands showed.
