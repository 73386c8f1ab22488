# An edit by an administrator of the last release lets the mirrors serve a person again

**Open.** Found by a model that tested the fixes to fleets. `fleet/an-edit-by-the-last-release-lets-the-mirrors-serve-a-person-again.py` shows it.

- **How it shows.** With the worker off, Bob loses his last grant, and the mirrors refuse him. An administrator who has ddc48bfc then invites somebody.
  Bob downloads his result, until the next edit by this release. A mirror of ddc48bfc serves him too.
- **Cause.** A mirror goes by its newest bulletin, and the last release writes no [list of each person's workers](mirrors-serve-a-person-whose-last-grant-was-taken-away.md).
- **Considered, not built.** A mirror could keep the last list past a bulletin that has none. But it cannot read the edit, which may have given the grant
  back, so it would keep a result from a person who may have it.
- **Meanwhile.** Upgrade every administrator and node, or use `fleet revoke`, which both releases pass on.
