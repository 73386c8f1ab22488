# A home that was synchronised lost an open client's jobs

rsync and its like put a newer outbox in place by renaming. A notebook's client went on writing to the file that it had
open, which no longer had a name. Its jobs were in no home, so nothing stopped a repeat, or a reagent's key on a second worker.

Each turn at the outbox now checks that its file still has that name, and that no later segment has appeared. If not, the
process moves to the newest one, and appends the job records that only its own file had. Refusing to go on would have been
shorter, but would lose a request that was saved between the tool's copy and its rename.

Two machines that both submit between synchronisations still overwrite each other's records, once their clients have closed.

Tests: `client/a-synced-home-loses-an-open-clients-jobs`, and `a_home_that_is_replaced_under_its_client_forgets_no_job` in the simulator.
