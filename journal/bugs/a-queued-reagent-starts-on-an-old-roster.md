# A queued reagent started although its key was freed, or had run elsewhere

**Found by** a model that tested fleets, in five ways.

**How it showed.** After `fleet free`, a holder that was frozen, removed, or without its serving link started the key
later, so it ran twice. So did one that returned over 30 days after its removal, and one whose rival uploaded the key
after it did.

**Cause.** A start went by the saved roster, which is read only every 5 minutes unless somebody tells the worker, and by
one look at the claims during the worker's own upload.

**Fix.** Just before each such start, the worker looks at the key's claims and then reads the roster. It does so again
if 5 s pass before the launch. A worker that the roster leaves out fails such jobs unstarted. The return of the serving
link makes the roster stale too. See [the design](../one-gate.md).

**Cost.** Each reagent's start in a fleet takes two more round trips, and needs most of the relay's mirrors. A free that
lands between the last read and the spawn is still missed.

**Tests.** The simulator's story of claims, with the mutants `start-without-a-recheck`, `recheck-without-the-roster` and
`recheck-ignores-a-take`, and `testing/regressions/fleet/frozen-worker-starts-a-freed-key.py`,
`testing/regressions/fleet/queued-key-ignores-a-later-upload.py`,
`testing/regressions/fleet/free-skips-a-removed-worker-that-runs.py`,
`testing/regressions/fleet/no-roster-read-after-serving-link-returns.py`,
`testing/regressions/fleet/removed-worker-returns-after-30-days.py`.
