# A synchronised home loses one machine's token

**Open.**

**Found by** a model that tested the clients, by reading.

**How it shows.** Two machines are each given a relay's token between two synchronisations. One token is then gone from
both, and must be given again with `init --token` once the other is no longer valid.

**Cause.** `relays.json` is [one name for several contents](../names-for-contents.md), and the later file wins.

**Considered, and not built.** A file for each token, named by its digest and holding its URLs. Editing `relays.json`
would then no longer remove one.

**Tests.** `testing/regressions/limits/a-synchronised-home-loses-one-machines-token.py`.
