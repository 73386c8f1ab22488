# `status` advised releasing a job whose cancel was left

- **Found by.** A model that reviewed the fixes to fleets. No release had it.
- **How it showed.** It said nothing of the cancel, and promised an end after 7 days.
- **Cause.** A held job was shown as any suspended one.
- **Fix.** The worker sends the hold's reason, and `status` gives its own advice for it.
- **Tests.** `fleet/status-advises-releasing-a-job-whose-cancel-was-left.py`.
- **Cost.** None.
