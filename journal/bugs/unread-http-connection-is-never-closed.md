# A node kept a connection that never read its answers

**Found by** a model that tested the relay.

**How it showed.** Twenty connections asked for `/metrics` a hundred times each, without a login, and were still held
after 90 s.

**Cause.** Only reading a request had a timeout.

**Fix.** A connection lasts at most 60 s before it becomes a WebSocket.

**Cost.** A scraper that keeps its connection alive must dial again each minute.

**Tests.** `testing/regressions/relay/unread-http-connection-is-never-closed.py`.
