# A login that was made for one relay works at another

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** A mock relay gave a user the challenge of a real node, which then welcomed the mock as that user.

**Cause.** A login signs only the nonce and the lane. It gives a route, and no key.

**Open, since a node cannot tell.** A user dials one address, and something there passes the challenge and the login between
them and a node. That is what the mock does, and also what nginx, a load balancer and a tunnel do. The node and the user
get the same bytes in both worlds. Signing the name that was dialled helps only if the node is told every name that leads to
it, and refusing the others would shut out each released set-up behind a proxy. Binding the login to the TLS session
fails there too, and a hostile relay can always claim to be such a proxy. The login gives a route, and no key or grant.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `relay/login-for-one-relay-works-at-another.py`
