# A renewed user cannot collect while the worker is off

- **Found by.** A model that reviewed the worker's fixes.
- **How it showed.** A grant was renewed after its worker went off. Past the old end, `fetch` exited with 14 until the
  worker was back.
- **Cause.** The mirrors [obey each reader's end](an-expired-grant-reads-while-its-worker-is-off.md), which only the
  worker can move. They cannot read the roster's grants.
- **Fix.** A sealed roster lists in clear the end of each dated grant, under a keyed hash of whom and where it is for. The
  policy names that hash beside a reader's end. A mirror serves past the end if each roster that it holds is later than
  the policy's, and renews that grant.
- **Cost.** The host sees those dates. The user still waits for the worker if the lab runs its mirrors, if their access
  now comes from another grant, or if the roster is full.
- **Tests.** `testing/regressions/fleet/renewed-user-cannot-collect-while-the-worker-is-off.py`.
- **Open** for a lab's own mirrors, which get no bulletins. `fleet/own-mirrors-end-a-renewed-grant.py` shows it.
