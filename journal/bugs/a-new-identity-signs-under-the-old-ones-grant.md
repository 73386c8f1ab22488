# A job that a second machine left after `rotate-key` never ran, and blocked its key

**Found by** a model that tested the clients.

**How it showed.** The new identity was copied to a laptop, which left a job while the worker was off. The worker
dropped it, and answered every repeat with "not now" until the deadline.

**Cause.** The saved card was not tied to an identity, so the new one signed the old one's grant.

**Fix.** The home saves who was given each card, and makes no request to run under another identity's. A keyed request
that is pending under a grant that has ended no longer answers a repeat with `--again`, or a second cancel.

**Cost.** One new record. After a change of identity, a home must reach a worker once before it can save or leave jobs
for it. A card that an earlier release saved is still trusted.

**Tests.** `testing/regressions/client/job-left-after-rotate-key-blocks-its-key-for-a-week.py`.
