# Parties keep leaving a draining node for a full one (open)

**Found by** a model that tested the relay.

**How it shows.** A worker gave up its connection 58 times in a minute, and a large result did not arrive.

**Cause.** The old connection is closed before the new one has logged in.

**Open.** No fix has been tried. It should be kept until the welcome.

**Test.** `testing/regressions/relay/parties-leave-a-working-node-for-a-full-one.py`, which is expected to fail.
