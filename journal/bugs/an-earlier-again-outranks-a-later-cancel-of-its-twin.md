# An earlier `--again` outranks a later cancel of the same key and work

**Open.** Found by a model that tested the client's fixes.

**How it showed.** `resume` sent a laptop's pending reagent, although the desktop had cancelled its own request for it since.

**Cause.** `Book::guarded_key` exempts a request with `--again` from every objection, however new.

**Towards a fix.** None was tried. `KeyJobs::withdrawn` already orders the two by age.

**Test.** `testing/regressions/client/an-earlier-again-outranks-a-later-cancel-of-its-twin.py` is expected to fail.
