# The census after a gap asked no administrator

- **Found by.** A model that tested fleets.
- **How it showed.** The coordinator's host was restored while its only mirror lost its disk. It had forgotten a worker, and gave out that
  worker's key again.
- **Cause.** A gap began a census only among the workers of the host's old roster.
- **Fix.** A host whose own disk may be old records a random number, its *loss*, and names it in each answer about the log. It gives no key
  and renews no lease until a census carries that number. Any administrator's next command begins one. See [the
  design](../who-has-every-key.md).
- **Tests.** `fleet/a-census-after-a-gap-asks-no-administrator.py`, and the mutant `a-gap-awaits-no-administrator`.
- **Cost.** After such a gap, reagents wait for every administrator's `fleet status` or waiver. Left changes other than revocations and
  orders are dropped, as in any recovery.
