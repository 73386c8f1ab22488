# An upgraded worker got no key from the last release's coordinator

- **Found by.** A model that reviewed the fixes to fleets. No release had it.
- **How it showed.** Its reagents waited for a coordinator that was open.
- **Cause.** A batch had gained a field. The author had taken unknown fields for skipped, but in a call they make it unsupported.
- **Fix.** A coordinator's answer says that it reads the new fields, and a worker sends them only then. Its first batch asks for no key.
- **Tests.** `fleet/an-upgraded-worker-gets-no-key-from-the-last-releases-coordinator.py`.
- **Cost.** One round trip after each start or move. Under the last release's coordinator, the checks that need those fields are not made.
