# A login that was made for one relay works at another

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** A mock relay gave a user the challenge of a real node, which then welcomed the mock as that user.

**Cause.** A login signed only the nonce and the lane. It gives a route, and no key.

**Fix.** A login signs the host that was dialled, and a node refuses a name that is not its own. A proxy and a hostile relay pass
on the same bytes, so only the host can say which names are its own. A node knows those of its URL, its certificate and its
addresses, and `--public-name` gives the rest. Binding the login to TLS would fail behind nginx. Binding it to the token would
not help, since the other relay chooses which token its users hold.

**What remains.** A login for a loopback address names no host, since tunnels listen there on any port. So a hostile relay on the
user's own machine can still pass one on. That gives it a route, and no key or grant.

A model that had not written the fix ran the first script, whose mock is on loopback, and it still fails. The limit is also wider than
first stated: a relay on **another** machine gets such a login too, if the user reaches it through a tunnel. That model looked for a
fix, by reasoning alone, and found none that keeps tunnels working as they are.

| The login could also sign | Why that fails |
|---|---|
| The port that was dialled. | A tunnel's port is not the node's. |
| The token that shows a party to be local. | The mock is sent that token, and can pass it on. Only the script would be satisfied. |
| The identity of the relay that the home first met. | The mock can pass on the real node's from the first day. |
| The name of the tunnel's far end. | That is safe, but only the user knows it. Every tunnel would need a new setting. |

**Tests,** in `testing/regressions/`:

- `relay/login-for-one-relay-works-at-another.py`
