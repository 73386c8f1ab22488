# An upgraded worker never takes a left job whose input lies on mirrors of 0.5.0

**Open.** A model found it on the real programs. Its script has the same name, and the fix below is only proposed.

**Kind:** hang

**Needs:** plain use of two releases (the worker before its nodes or own mirrors)

**Promise:** HOME-9 and OPS-17: a left job runs if its worker returns in time, and 0.5.0 and 0.6.0 work together in any role. docs/upgrading.md lists what waits in this order, and this is not there.

**Shows:** Everything runs 0.5.0. A job with an input of 500 KB is confirmed as left. The worker comes back as 0.6.0, and never accepts it. `worker status` names no wait. Only its user's `resume` delivered it, so without that it would expire. A job left by a 0.6.0 client fares the same. With upgraded nodes it runs at once. 3 of 3 runs failed. The load's checker found it first.

**Cause:** by reading. The worker (`blobs/manager/inputs.rs`) pulls only blobs under its own name, and counts on mirrors to adopt them from the user's tray when it names a supplier. Mirrors of 0.5.0 skip that field, and nothing falls back to the tray.

**Fix:** pull from the tray where a mirror adopts nothing.
