# `relay forget` succeeds, but only one node forgets

**Found by** a model that tested hosting.

**How it showed.** The command was run on a node that had been down while the lost one got a new disk. The others went on listing it.

**Cause.** The rule named the old disk's mirror, and so matched nothing elsewhere.

**Fix.** A node notes any other mirror that its peers know a node by, until that node speaks for itself. The rule names them all.

**Test.** `testing/regressions/hosting/forget-succeeds-but-only-one-node-forgets.py`.
