# Copying newer files emptied a segment on both machines

**Found by** a model that tested the client.

**How it showed.** After five boots of the other machine, `cp -rup` left a live segment with no bytes on either, and a
reagent ran twice.

**Cause.** One machine emptied its copy of a spare. On the other that name was a hard link to the segment, and `cp`
writes in place.

**Fix.** There are no spares any more. Those of an existing home become plain copies when it is opened. See [the
design](../names-for-contents.md).

**Cost.** An upgraded home keeps a second copy of up to ten segments.

**Tests.** `testing/regressions/client/copying-newer-files-empties-a-segment-on-both-machines.py`;
`a_request_that_only_an_earlier_versions_spare_has_is_kept`.
