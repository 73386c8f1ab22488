# A request that its home had cancelled was sent by another process

**Found by** two models, which tested the client and the Python package.

**How it showed.** During an outage, one terminal cancelled a request for which a `batch`, or an open Python client, was
waiting. When the relay returned, that process sent the request, and the reagent was spent.

**Cause.** A process read what the others had saved only when it had something to save itself, which was after the
worker's reply.

**Fix.** The core holds back every request without a receipt, for the worker or for its mirrors, until the outbox has
just been read. The leave lasts for one draining of its commands, so no timer is involved. An item for the mirrors that
holds a cancelled request is no longer sent again.

**Cost.** One reading of the outbox, without its lock, before each burst of requests. No request leaves while the outbox
is unreadable, or while a process is suspended in the middle of a sync, or holds the lock that this one is waiting for.

**Tests.** The story `a_request_that_another_process_has_cancelled_is_not_sent`,
`testing/regressions/client/waiting-command-sends-a-cancelled-request.py` and
`testing/regressions/connectors/open-client-sends-a-cancelled-request.py`.
