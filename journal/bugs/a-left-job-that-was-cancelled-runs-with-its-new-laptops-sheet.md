# A left job that was cancelled ran with its new laptop's sheet

- **Found by.** A model that reviewed the fixes to fleets.
- **How it showed.** The job and its cancel were both left, and their identity was then replaced.
- **Cause.** A former key's request is never accepted, so there was no job to hold.
- **Fix.** The worker records the name and key, and holds the next job that has both.
- **Tests.** `fleet/a-left-job-that-was-cancelled-runs-with-its-new-laptops-sheet.py`.
- **Cost.** One record for each such cancel, up to `max_keys`. A row without a key is [known by its work](a-cancelled-row-without-a-key-runs-from-a-new-laptop.md).
