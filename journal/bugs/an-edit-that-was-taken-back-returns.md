# An edit that was taken back during an outage came back

**Found by** a model that tested the core.

**How it showed.** The second reload overwrote `worker.toml` with the mistake, and the removed task ran.

**Cause.** The applied copy was written only after the commit, so the reverted file looked like a restored one.

**Fix.** A serving worker's reload always replaces the settings, and the applied copy is written with the record.

**Cost.** None.

**Tests.** The story `an_edit_that_is_taken_back_in_an_outage_stays_so`, and
`testing/regressions/core/reverted-edit-comes-back.py`. That script no longer expects a reload to succeed in an outage.
