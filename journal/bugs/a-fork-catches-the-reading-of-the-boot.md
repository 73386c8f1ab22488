# A forked child hangs on the reading of the boot's ID

**Found by** our CI, where a script failed now and then. One of our own fixes caused it.

**How it showed.** A Python child that was forked during its parent's first call hung, in 4 of 8 runs of the script.

**Cause.** A `LazyLock` held the ID. A fork while it was being made left it locked for good.

**Fix.** It is a `PerProcess`, which takes no lock.

**Cost.** None measured.

**Test.** `connectors/child-forked-during-a-tls-dial-hangs` passed 64 of 64 runs, six at a time.
