# A node that waited for its mark's holder said that it was ready

**Found by** a model that [reviewed work with one node down](../review-of-one-node-down.md). No release had marks.

**How it showed.** The node's mirror was mute, but `/readyz` and `/readyz/quorum` answered 200, and `relay status` said `in service`. By the guide, the host
could then restart the next node. `relay status` said the same of a node that was not running.

**Cause.** Readiness asked only the router, which knows that a mirror is attached.

**Fix.** The mirror reports the holder that it awaits. Both paths then answer 503, and `relay status` names the holder.

**Cost.** A load balancer leaves the node out, although it could still route for labs that have their own mirrors.

**Test.** `testing/regressions/hosting/a-node-that-waits-for-its-marks-holder-says-that-it-is-ready.py`.
