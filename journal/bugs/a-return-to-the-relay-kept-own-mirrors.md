# A return to the relay kept some of the lab's own mirrors

**Found by** a model that tested the operator's tools.

**How it showed.** After `--use-relay`, two of five own mirrors stayed members. Once they were switched off, one node's
restart stopped the worker.

**Cause.** Members were only swapped one for one, and the relay had no more spares.

**Fix.** Those that are leaving are dropped once three others stay. The lab's own are also dropped once every node is a
member.

**Cost.** None.

**Tests.** `a_return_to_the_relay_leaves_every_own_mirror` in `crates/journal/tests/journal/moves.rs`;
`testing/regressions/operator/use-relay-keeps-the-labs-own-mirrors.py`.
