# Parties keep leaving a draining node for a full one

**Found by** a model that tested the relay.

**How it shows.** A worker gave up its connection 58 times in a minute, and a large result did not arrive.

**Cause.** The old connection is closed before the new one has logged in.

**Fix.** A full node sets `draining` in its challenge, so a link declines it before it gives up its connection, and
then seldom asks again. Keeping both connections until the welcome would have had two logins serve one address.

**Test.** `testing/regressions/relay/parties-leave-a-working-node-for-a-full-one.py`.
