# A key whose request expired in a pause never ran on that worker

- **Found by.** A model that reviewed the fixes to fleets. No release had it.
- **How it showed.** Its repeat waited for the coordinator for good.
- **Cause.** The hold was withdrawn between the coordinator's answer and the worker's acting on it. The mark stayed, and the next request
  took it for a hold under way.
- **Fix.** The mark goes when the worker acts on the answer.
- **Tests.** `fleet/a-key-whose-request-expired-in-a-pause-never-runs-on-that-worker.py`.
- **Cost.** None.
