# After a renewed self-signed certificate, nodes never joined each other again

**Found by** models that tested the relay and faults in the field.

**How it showed.** All was well after the reload, until a link between nodes dropped. It never came back before a
restart.

**Cause.** A process read each CA file once.

**Fix.** A dial whose certificate is refused drops what was read, the system's authorities included. Reading them at
every dial was rejected, since it would also end TLS resumption.

**Cost.** One failed dial after each renewal.

**Tests.** `testing/regressions/relay/reloaded-certificate-splits-the-cluster.py`, and
`testing/regressions/field/renewed-certificate-splits-the-relay-later.py`.
