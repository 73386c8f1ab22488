# A relay can hide or lose a change of the roster

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** The worker was off during a change, and the only node then answered from an older copy of its store,
or came back empty. A revoked person ran a reagent. So did the guest of a removed administrator, and the second user of
an invitation.

**Cause.** A worker that was off learns of changes only from the mirrors, and nothing that an administrator signs says
that a roster is still current.

**Open. A lead.** Rosters could expire unless an administrator renews them, which would bound the time, and would stop a
fleet whose administrators are away. After a loss, a worker that finds the relay without the roster that it knows could
wait for every administrator in that one.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `fleet/relay-that-hides-a-roster-lets-a-revoked-person-run.py`
- `fleet/relay-passes-on-a-removed-administrators-roster.py`
- `fleet/relay-shows-a-second-use-of-an-invitation.py`
- `fleet/past-administrator-rules-once-the-roster-is-lost.py`
