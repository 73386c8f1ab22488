# A former owner kept a worker after losing the office by which he had got it back

- **Found by.** A model that fixed access, which saw it once.
- **How it showed.** An owner was revoked, invited again, and became the only administrator, so the worker passed to him. He was then dismissed,
  and stayed its owner.
- **Cause.** The worker told a named owner from an administrator by whether they had the name `owner`. One who returns gets that name back, for his results.
- **Fix.** The owner's record says whether it is by office.
- **Test.** `fleet/a-former-owner-keeps-the-worker-after-his-office.py`.
- **Cost.** One optional field. An earlier release's record is read as before.
