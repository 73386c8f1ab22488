# A worker that had left its fleet repeated a key

The coordinator noted an upload under the worker's address. So it did not wait for a worker that left, ran a key by itself
and joined again, and the key ran a second time elsewhere. An upload now counts for the tickets that the worker had used by
then. That alone did not pass the script: the greeting of `worker init --fleet` had the host read the roster only for a
stranger. It now says how many tickets the worker has used.

A worker that left while it was asking to hold a key then ran that request alone, and `fleet free` said that it had not
started and never would. A doubt now names its fleet, and a job fails unstarted if its key is in doubt in a former one.
Calling every removed worker's held keys "may have run" was rejected, since most freed keys are such a worker's.

The script is `testing/regressions/fleet/worker-that-left-its-fleet-repeats-a-key.py`.
