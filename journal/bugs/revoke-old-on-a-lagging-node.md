# `token revoke --old` on a lagging node revoked nothing

**Found by** a model that tested the operator's tools.

**How it showed.** The node had missed the rotation. The command succeeded, and the old token went on working.

**Cause.** It spared the newest token that the folder knew, and then only waited for the nodes to agree.

**Fix.** Once they agree, it does it again if that would change anything. If they do not agree in time, it asks to be
repeated.

**Cost.** None.

**Tests.** `testing/regressions/operator/revoke-old-on-a-lagging-node-revokes-nothing.py`.
