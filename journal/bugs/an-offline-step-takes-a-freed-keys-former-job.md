# With no relay, a step took a freed key's former job

- **Found by.** A model that read the code as a tester. The one that fixed it wrote the script.
- **How it showed.** A key was freed and run again from a laptop. The desktop, offline, saved a step on the old job's file, which
  spent the step's key.
- **Cause.** [The fix for `fetch`](a-home-answers-for-a-key-that-was-freed.md) left out a step's sources.
- **Fix.** They are looked up in the same way.
- **Cost.** With no relay, a step must name an ended source by its ID, which the error gives.
- **Tests.** `client/an-offline-step-takes-a-freed-keys-former-job.py`.
