# The check before a saved request is sent

**The problem.** A request is checked when it is signed, but can be pending for days. Meanwhile the home can learn that
[its reagent has run elsewhere](bugs/an-open-client-sends-a-pending-reagent-that-has-run-elsewhere.md), or that
[the same work was cancelled](bugs/a-cancel-of-an-expired-request-spares-its-twin.md).

**The choice.** The core already held every request until the outbox had been read. `Transaction::let_requests_pass` now ends
that hold, for workers and mirrors alike. It needs a complete outbox, and checks each keyed request that has just begun to be
sent, or whose key has news. A merge, a missed segment or a new `require_key` has all of them checked again. One that fails is only
watched from then on, and its waits end with the reason.

| Option | Why not |
|---|---|
| Check when a call begins, as before. | An open client goes on sending. |
| Check every pending request at each reading. | A large sheet reads once for each window, so the lookups would be quadratic. |
| Check again only after this process's merges. | That was the first draft. Another command can merge first, and then this one sees only a new manifest. |
| Cancel the request unasked. | That spends its key, and kills it if an earlier copy has started. |
| Let its waits go on. | A request that is not sent is never answered. |

**Cost.** Each reading before a send lists the outbox. That was not timed. A pending request that an earlier release made with
`--again` may need that once more.

**Limits.** A copy that the relay or the mirrors already have can still start, so the error advises a cancel. A key that is no
reagent's is not compared with other workers' here, since the home does not record that one sheet meant both.
