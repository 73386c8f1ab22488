# A relay could hide or lose a change of the roster

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** The worker was off during a change, and the only node then answered from an older copy of its store,
or came back empty. A revoked person ran a reagent. So did the guest of a removed administrator, and the second user of
an invitation.

**Cause.** A worker that was off learns of changes only from the mirrors, and nothing that an administrator signs says
that a roster is still current.

**Why no patch could mend it.** Take two worlds. In one, nobody changed the roster while the worker was
off, and the administrators are away. In the other, Bob revoked Ada or Alice, and the relay hides or has lost that. The
worker has the same disk and gets the same signed bytes in both, since its only way to Bob is the relay. Alice's roster on
an empty node names the worker's as its forebear, just as one that she wrote in office would. Likewise, the second use of an
invitation is the only use in the first world.

So a worker that waits in the second world waits in the first: after every restart, until each administrator whom it
knows has come online, since any one may be the removed one. One lost laptop would then stop a fleet for good. Rosters that
expire would only bound the time, and stop a fleet whose administrators are on leave.

**Fix.** A lab's own machine now [orders the roster](../roster-log.md), and workers ask it. A revocation that is only left for it can still
be withheld, and `fleet revoke` then exits with 14. The scripts have gained a coordinator that stays on.

**Tests,** in `testing/regressions/`:

- `fleet/relay-that-hides-a-roster-lets-a-revoked-person-run.py`
- `fleet/relay-passes-on-a-removed-administrators-roster.py`
- `fleet/relay-shows-a-second-use-of-an-invitation.py`
- `fleet/past-administrator-rules-once-the-roster-is-lost.py`
