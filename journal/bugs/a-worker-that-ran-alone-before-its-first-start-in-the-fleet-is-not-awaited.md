# A worker that ran alone before its first start in the fleet was not awaited

- **Found by.** A model that reviewed the fixes to fleets.
- **How it showed.** It was enrolled again with its first ticket, and its key ran on another worker.
- **Cause.** It had never read a roster, so it knew of no former ticket.
- **Fix.** The command also refuses if the roster has the worker as new, and the folder last ran without that ticket.
- **Tests.** `fleet/a-worker-that-ran-alone-before-its-first-start-in-the-fleet-is-not-awaited.py`.
- **Cost.** None.
