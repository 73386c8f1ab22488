# Plates of one template ran again

**Found by** a model that tested the clients.

**How it showed.** Two plates had sheets of the same text, and different input files. After one had run with `--again`,
the other ran again, unasked, once it was moved or gained a row.

**Cause.** A set of rows led only to its last series. Sheets are compared by their text, but a job is found by its
series and its inputs' contents, so that series had no job for the other plate.

**Fix.** The home keeps every series of a set of rows, and the path's own goes first. A series that takes in a moved or
doubtful sheet notes the series of all close versions, and a row with input files looks for its job there before it
makes one. Hashing the inputs to choose a series would read them all twice. A moved sheet without input files still
gets the last series with its text, since nothing tells the two apart.
`moved-plate-runs-again-after-another-plates-again.py` shows the move.

**Test.** `testing/regressions/client/resume-runs-a-second-plates-rows-again.py`.
