# A login that was made for one relay works at another

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** A mock relay gave a user the challenge of a real node, which then welcomed the mock as that user.

**Cause.** A login signs only the nonce and the lane. It gives a route, and no key.

**Open. A lead.** Sign the host name that was dialled too. Each node must then know every name under which it is
reached.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `relay/login-for-one-relay-works-at-another.py`
