# An earlier `--again` outranks a later cancel of the same key and work

Found by a model that tested the client's fixes.

**How it showed.** `resume` sent a laptop's pending reagent, although the desktop had cancelled its own request for it since.

**Cause.** `Book::guarded_key` exempted a request with `--again` from every objection, however new.

**Fix.** `--again` outranks only the cancels of earlier requests. Saying it once more makes a new request, if the same ledger will judge both.
The order is by the machines' clocks.

**Test.** `testing/regressions/client/an-earlier-again-outranks-a-later-cancel-of-its-twin.py`.
