# No command warned before a left job's result was dropped

**Found by** a model that tested the clients.

**How it showed.** A job with no key was left, and ran minutes later. Its user got no warning in days 5 to 7.

**Cause.** An open job's expiry was counted from its receipt, which the home of a left job does not have.

**Fix.** It is counted from the making of a left request.

**Cost.** The warning also comes if the worker has been off all that time.

**Tests.** `testing/regressions/client/no-expiry-warning-for-a-left-job.py`.
