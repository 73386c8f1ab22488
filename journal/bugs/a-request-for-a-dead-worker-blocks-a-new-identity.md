# One request for a worker that never returned blocked `rotate-key` for good

**Found by** a model that tested the clients.

**How it showed.** The request was cancelled, its deadline had passed, and the worker was removed from the fleet and the
home. `rotate-key` still said to wait for it or cancel it.

**Cause.** It refused for any pending request.

**Fix.** It passes over workers whose grants it does not move, and over requests that are past their deadlines and not
cancelled.

**Cost.** None.

**Tests.** `testing/regressions/client/a-request-for-a-dead-worker-blocks-rotate-key-for-good.py`.
