# Rows that took files from different jobs were taken for replicates

No release had this. A row without a key knew each `sealrun://` source by its key in folded case, even when the row gave
an ID. But `a1` and `A1` are different jobs unless their task needs a key. Two such rows were then told apart only by their
order, so sorting the sheet swapped their tags, and both ran again.

A source is now known as the row names it, as in 0.4.0. Folding only reagents' keys would have made a row new whenever the
lab changed `require_key`. An earlier release's request does not say how its row named a source, so an imported row
answers first to the exact keys, then to the IDs, and last to the folded keys.

Tests: `client/sorted-rows-with-like-sources-run-again`, `client/sheets-of-an-earlier-release-keep-their-jobs`.
