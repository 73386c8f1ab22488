# A damaged mirror counted its unread blobs

**Found by** a model that checked the promises.

**How it showed.** Each node's disk was damaged in turn, and each seemed repaired. With the worker's disk, a large
result was then lost.

**Cause.** Only the journals' store was set aside. The new member reported the old blobs as whole.

**Fix.** A mirror that opens without a store sets its blobs aside too. That also covers a crash between the two steps,
and a failed sync. Reading them all first was the other option, but would keep a large mirror away for hours.

**Cost.** Workers send those results again, and the old ones take room until the host deletes `damaged-*`.

**Tests.** `a_mirror_that_found_damage_keeps_none_of_its_unread_blobs` in `crates/mirror/tests`;
`testing/regressions/promises/a-damaged-mirror-counts-its-unread-blobs.py`.
