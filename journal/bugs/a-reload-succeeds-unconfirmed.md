# A reload succeeded before any mirror had it

**Found by** a model that tested the operator's tools.

**How it showed.** A task was withdrawn during an outage, and ran again after `worker recover`.

**Cause.** The command was answered at once.

**Fix.** It is answered after the commit. `worker mirrors --use` still is not, since it is how a worker leaves mirrors
that are gone.

**Cost.** In an outage, `reload` fails after 30 s, although the worker obeys it.

**Tests.** The story `an_edit_that_is_taken_back_in_an_outage_stays_so`, and
`testing/regressions/operator/reload-succeeds-unconfirmed.py`.
