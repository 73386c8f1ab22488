# What a home had saved excused a worker from a reagent's inquiry

**Found by** a model that tested 0.6.0, on real processes.

**How it showed.** A reagent that had run on one worker ran on a second, with everything on. That took any of these:

| Script in `testing/regressions/client` | What the home went by |
|---|---|
| `a-renamed-worker-is-not-asked-and-its-reagent-runs-twice` | One of the worker's two names was removed. |
| `a-worker-with-an-old-card-is-not-asked-and-its-reagent-runs-twice` | Its card was from before the grant, or missing. |
| `a-worker-that-left-its-fleet-is-not-asked-and-its-reagent-runs-twice` | Its card named the same fleet. |
| `a-refused-again-lets-a-later-command-spend-a-reagent-twice` | An earlier request there had `--again`. |
| `a-replacement-runs-a-reagent-that-has-moved-to-another-worker` | Any job with that key elsewhere vouched for all the key's moves, and a move with `--again` was not counted. |

`repair-skips-a-worker-that-is-used-by-its-address` had a list of workers of its own.

**Cause.** Each was a saved fact that stood in for an answer.

**Fix.** `Book::workers_in_use` is the one list. A worker that is no rival by its saved card gets a glance, and its fresh card decides. Silence
excuses only a worker that may be in the job's own fleet. The rosters of other fleets are read first. `again` counts only for its own request. A home
vouches for a key's moves only if there was one, and it was its own.

The first version went on waiting for a worker that had just joined the fleet, which `fleet/new-worker-waits-for-its-own-mark` showed.

Requiring `--again` for every return was weighed. But that flag also switches off the question to the worker that the reagent comes back from.

**Cost.** A fleet's reagent asks the fleet's other instruments for their cards, and waits up to 2 s for one that is frozen. A worker that is gone together with its
mirrors stops reagents outside its fleet until it is removed. One that is enrolled and has never been on delays those by 3 s.

**What remains.** A worker that has left its fleet and is off is still missed, as is one whose mirrors cannot say.

**Tests.** Those scripts, and the stories `nothing_that_a_home_has_saved_excuses_a_worker`, `an_earlier_again_does_not_speak_for_a_later_request` and
`a_worker_without_reagents_stops_none_elsewhere`.
