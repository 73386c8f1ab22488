# `rsync` took a collected small result out of the home

**Found by** a model that tested the clients.

**How it showed.** A copy of the home from the second in which an outcome arrived came back. Nine days later a keyless
job that had been printed was `unknown`. With `--inplace` under an open client, a reagent's result was gone everywhere.

**Cause.** Outcomes wait in a segment's unsynced end, since workers repeat them, but those do so for only a week.
Nothing synced a keyless one when it was handed over. And an open client
[did not save again](an-open-client-drops-the-guard-of-a-job-whose-end-was-taken-back.md) what had been cut off.

**Fix.** Handing over any result, with a key or without, printed or saved, syncs the segment and renames it.

**Cost.** One more synced write for a keyless result, and for a saved one. Results that are handed over together share it.

**Tests.** `testing/regressions/client/rsync-takes-a-collected-small-result-out-of-the-home.py`; the story
`a_result_that_was_handed_over_is_not_taken_back`.
