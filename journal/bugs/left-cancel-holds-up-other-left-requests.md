# A left cancel held up other left requests while the coordinator was off

A cancel by key is recorded only once the fleet's coordinator has held its key. Every left request waited for every
unrecorded cancel, and so did a change of mirrors, since new mirrors would lack the cancel. No release had the coordinator.

Now a request waits only for a cancel with its own ID or key. A cancel that the coordinator keeps waiting is copied
into the journal, so the mirrors can change. Accepting it without the hold would be simpler, but it would then say "never
started" of a key that had run on another worker.

The script is `testing/regressions/fleet/left-cancel-holds-up-other-left-requests.py`.
The simulator's story does not catch a worker that never reads the journal's copy again. The cause was not traced; the
mirrors may pass the cancel on by themselves there.
